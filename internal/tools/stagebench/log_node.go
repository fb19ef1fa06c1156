package stagebench

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/repair"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// logNodeConfig is the part of a nodeConfig for the benchmark of a log.
type logNodeConfig struct {
	RoundTrip time.Duration
	// The node submits Rate records a second: every SubmitterCount-th sample, from SubmitterIndex on.
	Rate                           float64
	SubmitterIndex, SubmitterCount int
}

// newRepairPool takes the schema from the global log of the input.
func newRepairPool(p *nodeProcess) (*repair.Pool, error) {
	log, err := openLog(formatLogPath(p.InputDirectory, txn.Global), 0, 0)
	if err != nil {
		return nil, err
	}
	d := newReferenceDatabase(p.topology)
	err = d.enterEra(0)
	for _, encoded := range log.batches {
		batch, decodeError := txn.DecodeBatch(encoded.Public)
		_, appendError := d.history.Append(&batch, d.evaluateProgram, 0)
		err = errors.Join(err, decodeError, appendError, d.enterEra(txn.NoDeadline))
	}
	return repair.NewPool(d.buildRepairConfig(), func() time.Duration { return repair.ComputeBatchBudget(txn.LoadedAppendInterval) }), err
}

// startLogNode starts a log server if the topology places logs on the node, and a logClient in place of its executor and gateway.
func startLogNode(ctx context.Context, p *nodeProcess) (_ statusFiller, err error) {
	var logs *logserver.Runner
	var client *logClient
	hasLogs := p.topology.GetLocation(p.Self).Index < logNodeCount
	deliver := func(m message.Message) {
		switch {
		case m.Kind == message.SliceBatches:
			client.queueSlices(m)
		case !hasLogs || !m.Kind.IsForLogServer():
		case m.From == p.Self:
			logs.Deliver(m)
		default:
			logs.Queue(m)
		}
	}
	if err := p.createTransport(deliver, func() {
		if hasLogs {
			logs.ProcessQueued()
		}
	}); err != nil {
		return nil, err
	}
	if client, err = newLogClient(p); err != nil {
		return nil, err
	}
	if hasLogs {
		repairs, err := newRepairPool(p)
		if err != nil {
			return nil, err
		}
		p.startGoroutine(func() error { return repairs.Run(ctx) })
		if logs, err = logserver.NewRunner(logserver.Config{
			Self: p.Self, Topology: p.topology, FS: vfs.Default, Directory: p.DataDirectory, Rand: newRandom(), Send: p.transport.Queue, Flush: p.transport.Flush, CompressesBatches: true,
			GetEraLead: func() time.Duration { return sequencer.ComputeEraLead(p.Log.RoundTrip) }, Repairer: repairs,
		}, p.logger); err != nil {
			return nil, err
		}
		p.startGoroutine(func() error { return logs.Run(ctx) })
	}
	p.startGoroutine(func() error { return client.run(ctx) })
	return func(settings nodeSettings, status *nodeStatus) (err error) {
		if hasLogs {
			status.Stages = append(status.Stages, logs.ListStages()...)
		}
		status.Log, err = client.exchangeStatus(settings)
		return err
	}, nil
}

package stagebench

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/server/node"
	"github.com/domicile-db/domicile/internal/storage"
)

type zoneNodeStatus struct {
	shard.Statistics
	IsCaughtUp bool
	// Now is the node's clock. Frontiers and Rows are indexed by region.
	Now             txn.Time
	Frontiers       []txn.Time
	CheckpointCount uint64
	RowReadCount    int64
	CompactionTime  time.Duration
	// Rows describes the storage after a last checkpoint. Only nodeSettings.IsFinished sets it.
	Rows []rowSummary
}

// countingStore counts the rows that are read by key.
type countingStore struct {
	*storage.ReplaceableStore
	readCount atomic.Int64
}

// Get implements storage.Reader.
func (s *countingStore) Get(key txn.Key) (storage.Version, error) {
	s.readCount.Add(1)
	return s.ReplaceableStore.Get(key)
}

// zoneNode is an executor with its storage. It stands in for the region's other two zones where the executor needs them, unless they run.
type zoneNode struct {
	*nodeProcess
	feed     *zoneFeed
	store    countingStore
	reads    *readclient.Client
	executor *executor.Runner
}

func startZoneNode(ctx context.Context, p *nodeProcess) (_ statusFiller, err error) {
	n := &zoneNode{nodeProcess: p}
	if err := p.createTransport(n.deliver, nil); err != nil {
		return nil, err
	}
	if n.feed, err = openZoneFeed(p); err != nil {
		return nil, err
	}
	n.reads = readclient.New(p.Self, p.topology, n.send, newRandom())
	config := executor.Config{Self: p.Self, Topology: p.topology, Send: n.send, Random: newRandom(), Logger: p.logger, Reads: n.reads,
		FindOldestSnapshot: func() txn.Time { return 0 }}
	options := storage.Options{Directory: p.DataDirectory, Logger: p.logger}
	node.ConfigureExecutor(p.MemoryBytes, &config, &options)
	if n.store.ReplaceableStore, err = storage.OpenReplaceable(options); err != nil {
		return nil, err
	}
	config.Storage = &n.store
	if config.State, config.PersonalState, err = n.store.LoadState(); err != nil {
		return nil, err
	}
	x, err := executor.New(executor.ReadClock(), config)
	if err != nil {
		return nil, err
	}
	n.executor = executor.NewRunner(x)
	p.startGoroutine(func() error { return n.executor.Run(ctx, node.DefaultCheckpointInterval, &n.store) })
	p.startGoroutine(func() error { return n.feed.run(ctx, n.reads) })
	return n.fillStatus, nil
}

func (n *zoneNode) send(m message.Message) {
	switch {
	case m.Kind == message.Subscribe:
		n.transport.Send(n.feed.redirectRequest(m))
	case m.Kind == message.ReadIndexRequest:
		n.feed.queueRequest(m)
	case m.Kind == message.BatchVerificationRequest:
		// The generated logs never change, so a restored checkpoint belongs to them.
		batch, err := logserver.DecodeBatchVerificationRequest(m)
		reply := logserver.NewBatchVerificationReply(n.Self, logserver.BatchVerification{Batch: batch, IsValid: err == nil, IsFinal: true})
		reply.From = m.To
		n.executor.Deliver(reply)
	case n.Addresses[m.To-1] != "" && !m.Kind.IsForLogServer():
		n.transport.Send(m)
	}
}

func (n *zoneNode) deliver(m message.Message) {
	switch m.Kind {
	case message.Subscribe:
		n.feed.queueRequest(m)
	case message.SliceBatches:
		n.executor.Deliver(n.feed.redirectResponse(m))
	case message.ReadReply, message.DelegatedIndexRequest, message.DelegatedIndexReply:
		// The first answers the probe of a peer that seemed slow. The nodes of a large zone send the others.
		if err := n.reads.Step(executor.ReadClock(), m); err != nil {
			n.logger.Warn("dropped a malformed message", "kind", m.Kind, "from", m.From, "error", err)
		}
	case message.CheckpointNotice:
		// The outbox keeps inputs until the writer's replicas have checkpointed too.
		sender := m.From
		for _, m.From = range append(n.topology.ListBucketReplicas(m.From), m.From) {
			if m.From == sender || n.Addresses[m.From-1] == "" {
				n.executor.Deliver(m)
			}
		}
	default:
		n.executor.Deliver(m)
	}
}

func (n *zoneNode) fillStatus(settings nodeSettings, status *nodeStatus) (err error) {
	if settings.WritesCheckpoint || settings.IsFinished {
		n.writeCheckpoint()
	}
	if settings.IsFinished {
		status.Zone.Rows, err = n.summarizeStorage()
	}
	zone := &status.Zone
	zone.Now, zone.IsCaughtUp, zone.CheckpointCount = clock.ReadProcessClock(), n.executor.IsCaughtUp(), n.executor.GetCheckpointCount()
	status.Stages = append(append(status.Stages, n.executor.ListStages()...), n.feed.findBusiestWorker())
	if zone.RowReadCount = n.store.readCount.Load(); settings.ReportsUsage {
		zone.CompactionTime = n.store.GetStatistics().CompactionTime
	}
	// The frontiers come first, so that the pending transactions include all below them.
	for home := range n.topology.GetRegions().All() {
		zone.Frontiers = append(zone.Frontiers, n.executor.GetFrontier(home).Time)
	}
	n.executor.View(func(x *executor.Executor) { zone.Statistics = x.GetStatistics() })
	return err
}

func (n *zoneNode) writeCheckpoint() {
	// The first checkpoint may have started before the last write.
	for target := n.executor.GetCheckpointCount() + 2; n.executor.GetCheckpointCount() < target; time.Sleep(pollInterval) {
		n.executor.Update(func(x *executor.Executor, _ txn.Time) { x.RequestCheckpoint() })
	}
}

func (n *zoneNode) summarizeStorage() (summaries []rowSummary, err error) {
	summaries = make([]rowSummary, len(regionNames))
	for home := range n.topology.GetRegions().All() {
		span := txn.Span{Start: txn.NewKey(home, 0), End: txn.NewKey(home, math.MaxUint32)}
		if err := n.store.Scan(span, false, false, func(stored storage.KeyVersion) bool {
			summaries[home].addRow(stored.Key, stored.Row)
			return true
		}); err != nil {
			return nil, err
		}
	}
	return summaries, nil
}

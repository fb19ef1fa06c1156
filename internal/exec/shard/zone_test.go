package shard_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// These tests run the engines of one zone on limits of a few kilobytes.

const (
	testRowBytes        = 1000
	testLargeInputBytes = 4 << 10
)

// tally is a program: it reads its whole footprint, and stores the number of rows, or else Row, in each of Targets.
type tally struct {
	Spans   []txn.Span
	Keys    []txn.Key
	Targets []txn.Key
	Row     row.Row
}

func evaluateTally(_ workspace.Source, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
	var p tally
	err := json.Unmarshal(program, &p)
	var rowCount int64
	for _, span := range p.Spans {
		err = errors.Join(err, store.Scan(span, 0, func(txn.Key, row.Row) (bool, error) {
			rowCount++
			return true, nil
		}))
	}
	for _, key := range p.Keys {
		value, getErr := store.Get(key, 0)
		err = errors.Join(err, getErr)
		if value != nil {
			rowCount++
		}
	}
	if p.Row == nil {
		p.Row = row.Row(nil).AppendInt(rowCount)
	}
	for _, key := range p.Targets {
		err = errors.Join(err, store.Put(key, p.Row))
	}
	return row.Row(nil).AppendInt(rowCount), true, err
}

// zone is the nodes of zone 0 of the only region.
type zone struct {
	*testing.T
	config   shard.Config
	engines  []*shard.Engine
	stores   []storagetest.Memory
	now      txn.Time
	lastSeal txn.Seal
	serial   uint64
	queue    []message.Message
	outcomes map[uint64]shard.Outcome
	// isWorkHeld keeps jobs from running.
	isWorkHeld bool
	// isLost, if set, selects messages to drop.
	isLost          func(message.Message) bool
	maxMessageBytes int
	oldestSnapshot  txn.Time
}

func newZone(t *testing.T, nodeCount int, limits shard.Limits) *zone {
	z := &zone{T: t, now: 1_000_000, outcomes: map[uint64]shard.Outcome{}, engines: make([]*shard.Engine, nodeCount), stores: make([]storagetest.Memory, nodeCount)}
	limits.LargeInputBytes = testLargeInputBytes
	z.config = shard.Config{
		Topology: placement.NewUniformTopology([]string{"eu"}, 1, nodeCount), Eras: singleEra{}, Evaluate: evaluateTally, Limits: limits,
		OnOutcome: func(outcome shard.Outcome) { z.outcomes[outcome.ID.Serial] = outcome },
	}
	for index := range nodeCount {
		z.startNode(index)
	}
	return z
}

func (z *zone) startNode(index int) {
	config, store := z.config, &z.stores[index]
	config.Self, config.Storage = txn.NodeID(index+1), cmp.Or[storage.Reader](config.Storage, store)
	config.Send = func(m message.Message) {
		m.From = config.Self
		z.queue, z.maxMessageBytes = append(z.queue, m), max(z.maxMessageBytes, len(m.Public))
	}
	z.engines[index] = shard.NewEngine(config)
	if store.State != nil {
		r := codec.NewReader(store.State)
		require.NoError(z, z.engines[index].Restore(&r, store.PersonalState))
	}
}

// findPartition returns a key prefix in relation that the node at index owns, modulo the size of the zone.
func (z *zone) findPartition(relation txn.RelationID, index int) txn.Key {
	for value := int64(1); ; value++ {
		if key := txn.NewKey(eu, relation).AppendInt(value); z.findOwner(key) == index%len(z.engines) {
			return slices.Clip(key)
		}
	}
}

func (z *zone) findOwner(key txn.Key) (index int) {
	return int(placement.NewBucketMaps(z.config.Topology).GetZoneMap(1, 0).GetKeyOwner(key)) - 1
}

// storeRows puts rowCount rows of testRowBytes under prefix in storage.
func (z *zone) storeRows(prefix txn.Key, rowCount int) (keys []txn.Key) {
	var rows []storage.KeyVersion
	for i := range int64(rowCount) {
		keys = append(keys, prefix.AppendInt(i))
		rows = append(rows, storage.KeyVersion{Key: keys[i], Version: storage.Version{Row: make(row.Row, testRowBytes)}})
	}
	z.stores[z.findOwner(prefix)].WriteCheckpoint(storage.Checkpoint{Rows: rows})
	return keys
}

func (z *zone) buildBatch(limit txn.InputLimit, programs ...tally) *txn.Batch {
	z.now += 10
	batch := txn.Batch{Seal: txn.Seal{Time: z.now}}
	z.lastSeal = batch.Seal
	for i, p := range programs {
		z.serial++
		program, err := json.Marshal(p)
		require.NoError(z, err)
		record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 1, Serial: z.serial}, Homes: txn.NewHomeSet(eu)}, Program: program, InputLimit: limit}
		footprint := &record.Footprint
		for _, span := range p.Spans {
			footprint.Spans = append(footprint.Spans, txn.SpanAccess{Span: span})
		}
		for _, key := range p.Keys {
			footprint.Keys = append(footprint.Keys, txn.KeyAccess{Key: key})
		}
		for _, key := range p.Targets {
			footprint.Keys = append(footprint.Keys, txn.KeyAccess{Key: key, Mode: txn.Write})
		}
		batch.Entries = append(batch.Entries, txn.Entry{Index: uint32(i), Record: record.Encode()})
	}
	return &batch
}

// submit sequences programs in one batch, and returns the serial of the last.
func (z *zone) submit(limit txn.InputLimit, programs ...tally) uint64 {
	batch := z.buildBatch(limit, programs...)
	for _, engine := range z.engines {
		require.NoError(z, engine.Append(txn.Stream{Home: eu}, batch, nil))
	}
	z.runTicks(1)
	return z.serial
}

// runTicks advances the time by tickCount request rounds, and delivers all messages after each.
func (z *zone) runTicks(tickCount int) {
	for range tickCount {
		z.now = z.now.Add(100 * time.Millisecond)
		for _, engine := range z.engines {
			engine.Tick(z.now, z.oldestSnapshot)
			z.runUntilIdle(engine)
		}
		for ; len(z.queue) > 0; z.queue = z.queue[1:] {
			if m := z.queue[0]; int(m.To) <= len(z.engines) && (z.isLost == nil || !z.isLost(m)) {
				z.deliverMessage(m)
			}
		}
	}
}

func (z *zone) deliverMessage(m message.Message) {
	engine := z.engines[m.To-1]
	require.NoError(z, engine.Step(m))
	if m.Kind == message.CheckpointNotice {
		// The other zones checkpoint together with this one.
		for _, m.From = range z.config.Topology.ListBucketReplicas(m.From) {
			require.NoError(z, engine.Step(m))
		}
	}
	z.runUntilIdle(engine)
}

func (z *zone) writeCheckpoints() {
	for index, engine := range z.engines {
		snapshot := engine.TakeSnapshot()
		z.stores[index].WriteCheckpoint(buildCheckpoint(snapshot))
		engine.FinishCheckpoint(snapshot)
	}
}

func (z *zone) requireRowCount(expected int64, serial uint64) {
	z.Helper()
	require.Equal(z, shard.StatusCommitted, z.outcomes[serial].Status)
	require.Equal(z, expected, getBalance(z.outcomes[serial].Results))
}

// buildRemoteScan returns a program whose writer, the first node, needs rowCount rows of the second.
func (z *zone) buildRemoteScan(rowCount int) tally {
	prefix := z.findPartition(1, 1)
	z.storeRows(prefix, rowCount)
	return tally{Spans: []txn.Span{txn.NewPrefixSpan(prefix)}, Targets: []txn.Key{z.findPartition(9, 0)}}
}

// runUntilIdle calls Run and does the resulting work, until there is none.
func (z *zone) runUntilIdle(engine *shard.Engine) {
	for hasWork := true; hasWork; {
		require.NoError(z, engine.Run(z.now))
		hasWork = !z.isWorkHeld && finishWork(engine, engine.TakeWork())
	}
}

// finishWork does work, and reports whether there was any.
func finishWork(engine *shard.Engine, work shard.Work) bool {
	for _, job := range work.Jobs {
		job.Run()
		engine.FinishJob(job)
	}
	return work.NeedsRun || len(work.Jobs) > 0
}

package shard_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestPersonalValuesThatATransactionReadsAreEvictedMeanwhile(t *testing.T) {
	const rowCount, valueBytes = 200, 1 << 20
	for _, inlineKeyCount := range []int{rowCount / 2, 2 * rowCount} {
		z := newZone(t, 1, shard.Limits{CacheBytes: 8 << 20, UnsavedBytes: 4 << 20})
		z.config.WorkLimits = shard.WorkLimits{InlineKeyCount: inlineKeyCount}
		z.startNode(0)
		values := personal.Values(nil).Append(txn.Reference{Slot: 1}, make([]byte, valueBytes))
		var keys []txn.Key
		var rows []storage.KeyVersion
		for i := range int64(rowCount) {
			keys = append(keys, z.findPartition(1, 0).AppendInt(i))
			rows = append(rows, storage.KeyVersion{Key: keys[i], Version: storage.Version{Row: row.Row(nil).AppendInt(1), Personal: values}})
		}
		z.stores[0].WriteCheckpoint(storage.Checkpoint{Rows: rows})
		z.isWorkHeld = true
		serial := z.submit(txn.NoInputLimit, tally{Keys: keys})
		for range rowCount {
			require.Less(t, z.engines[0].GetStatistics().CacheBytes, rowCount*valueBytes/2)
			finishWork(z.engines[0], z.engines[0].TakeWork())
			z.runTicks(1)
		}
		z.requireRowCount(rowCount, serial)
	}
}

// storeLargeValues puts rowCount rows in storage that each have one personal value of 1 MiB.
func (z *zone) storeLargeValues(rowCount int) (keys []txn.Key) {
	reference := txn.Reference{Slot: 1}
	version := storage.Version{Row: row.Row(nil).AppendReference(reference), Personal: personal.Values(nil).Append(reference, make([]byte, 1<<20))}
	var rows []storage.KeyVersion
	for i := range int64(rowCount) {
		keys = append(keys, z.findPartition(1, 0).AppendInt(i))
		rows = append(rows, storage.KeyVersion{Key: keys[i], Version: version})
	}
	z.stores[0].WriteCheckpoint(storage.Checkpoint{Rows: rows})
	return keys
}

func TestPersonalValuesThatATransactionSupersedesAreBounded(t *testing.T) {
	const rowCount, maxCacheBytes = 200, 80 << 20
	for _, sliceKeyCount := range []int{16, 2 * rowCount} {
		z := newZone(t, 1, shard.Limits{CacheBytes: 8 << 20, UnsavedBytes: 4 << 20, HistoryBytes: 8 << 20})
		z.config.WorkLimits = shard.WorkLimits{SliceKeyCount: sliceKeyCount}
		z.startNode(0)
		keys := z.storeLargeValues(rowCount)
		z.isWorkHeld = true
		before := txn.Seal{Time: z.now}.GetLastPosition()
		serial := z.submit(txn.NoInputLimit, tally{Targets: keys})
		for z.outcomes[serial].Status != shard.StatusCommitted {
			finishWork(z.engines[0], z.engines[0].TakeWork())
			z.runTicks(1)
			require.Less(t, z.engines[0].GetStatistics().CacheBytes, maxCacheBytes)
			require.Less(t, z.now.Sub(before.Time), time.Minute)
		}
		for _, key := range keys {
			request := shard.ReadRequest{Span: txn.Span{Start: key}, Position: before, WithPersonal: true}
			if result, _ := z.engines[0].TryRead(&request); result.Status != shard.ReadTooOld {
				require.NotEmpty(t, result.Rows[0].Personal, "a snapshot must not find a row without its value")
			}
		}
	}
}

func TestLowerTransactionCopiesAValueThatALargeWriteHasSuperseded(t *testing.T) {
	h := newHarness(t)
	h.engine.HistoryBytes = 1
	reference := txn.Reference{Slot: 1}
	holder := row.Row(nil).AppendReference(reference)
	values := personal.Values(nil).Append(reference, []byte("value"))
	buildKey := func(id int64) txn.Key { return slices.Clone(account).AppendInt(id) }
	first, second, third := buildKey(1), buildKey(2), buildKey(3)
	h.storage.WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{
		{Key: first, Version: storage.Version{Row: holder, Personal: values}},
		{Key: second, Version: storage.Version{Row: holder, Personal: values}},
		{Key: third, Version: storage.Version{Row: holder, Personal: values}},
	}})
	h.engine.Evaluate = func(global workspace.Source, store kv.Store, program []byte, encodeResults bool) ([]byte, bool, error) {
		if len(program) > 0 {
			return evaluateStep(global, store, program, encodeResults)
		}
		return nil, true, errors.Join(store.Put(first, nil), store.Put(second, nil), store.Put(third, nil))
	}

	copier := h.newRecord(step{Key: otherAccount, Row: holder})
	copier.ReferenceOwner, copier.Footprint.Spans = copier.ID, []txn.SpanAccess{{Span: txn.NewPrefixSpan(third)}}
	copier.Homes, copier.View, copier.Position = txn.NewHomeSet(eu, br), txn.InitialView, txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 5}, copier.ID)
	h.seal(eu, copier, nil)
	before := h.now
	deletion := h.newRecord(step{})
	deletion.Program, deletion.Footprint = nil, txn.Footprint{Spans: []txn.SpanAccess{{Span: txn.Span{Start: first, End: otherAccount}, Mode: txn.Write}}}
	h.seal(eu, deletion, nil)
	require.Equal(t, shard.StatusCommitted, h.outcomes[deletion.ID.Serial])
	require.Equal(t, values, h.read(first, before).Rows[0].Personal)
	require.Equal(t, shard.ReadTooOld, h.read(second, before).Status)

	h.seal(br, copier, nil)
	h.seal(eu, nil, nil)
	require.Equal(t, values, h.read(otherAccount, h.now).Rows[0].Personal)
}

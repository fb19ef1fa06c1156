package shard_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestLargeInputsTravelInChunksDespiteLoss(t *testing.T) {
	z, random := newZone(t, 3, shard.Limits{}), rand.New(rand.NewPCG(1, 1))
	z.isLost = func(message.Message) bool { return random.IntN(10) == 0 }
	serial := z.submit(txn.NoInputLimit, z.buildRemoteScan(200))
	z.runTicks(200)
	z.requireRowCount(200, serial)
	require.Less(t, z.maxMessageBytes, 2*testLargeInputBytes)
}

func TestLargeInputsSurviveRestartOfAllNodes(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	z.isLost = func(message.Message) bool { return true }
	serial := z.submit(txn.NoInputLimit, z.buildRemoteScan(200))
	z.writeCheckpoints()
	z.startNode(0)
	z.startNode(1)
	z.isLost = nil
	z.runTicks(5)
	z.requireRowCount(200, serial)
	require.Less(t, z.maxMessageBytes, 2*testLargeInputBytes)
}

func TestInputLimitDoesNotDependOnPlacement(t *testing.T) {
	// The limit of 65,536 bytes admits 64 rows with their keys, and not 66.
	const limit txn.InputLimit = 16
	for rowCounts, expected := range map[[3]int]shard.Status{
		{21, 21, 22}: shard.StatusCommitted, {22, 22, 22}: shard.StatusTooLarge, {64, 0, 0}: shard.StatusCommitted,
		{66, 0, 0}: shard.StatusTooLarge, {0, 500, 1}: shard.StatusTooLarge, {1, 1, 500}: shard.StatusTooLarge,
	} {
		for nodeCount := 1; nodeCount <= 3; nodeCount++ {
			z := newZone(t, nodeCount, shard.Limits{})
			program := tally{Keys: z.storeRows(z.findPartition(3, 2), rowCounts[2]), Targets: []txn.Key{z.findPartition(8, 0), z.findPartition(9, 1)}}
			for index, rowCount := range rowCounts[:2] {
				prefix := z.findPartition(txn.RelationID(1+index), index)
				z.storeRows(prefix, rowCount)
				program.Spans = append(program.Spans, txn.NewPrefixSpan(prefix))
			}
			serial := z.submit(limit, program)
			require.Equal(t, expected, z.outcomes[serial].Status, "%v rows on %d nodes", rowCounts, nodeCount)
			// Both writers have reached the same decision.
			z.requireRowCount(map[shard.Status]int64{shard.StatusCommitted: 2}[expected], z.submit(limit, tally{Keys: program.Targets}))
		}
	}
}

// generatedRows is a storage.Reader whose rows take memory only while they are referenced.
type generatedRows struct {
	storage.Reader
	prefix   txn.Key
	rowCount int
	issued   []weak.Pointer[byte]
	// maxLiveCount is the most rows that were reachable at the end of a scan.
	maxLiveCount int
}

func (*generatedRows) Get(txn.Key) (storage.Version, error) { return storage.Version{}, nil }

func (g *generatedRows) Scan(span txn.Span, _, _ bool, visit func(storage.KeyVersion) bool) error {
	buildKey := func(i int) txn.Key { return g.prefix.AppendInt(int64(i)) }
	for i := sort.Search(g.rowCount, func(i int) bool { return span.Contains(buildKey(i)) }); i < g.rowCount; i++ {
		value := make(row.Row, testRowBytes)
		g.issued = append(g.issued, weak.Make(&value[0]))
		if !visit(storage.KeyVersion{Key: buildKey(i), Version: storage.Version{Row: value}}) {
			return nil
		}
	}
	runtime.GC()
	g.issued = slices.DeleteFunc(g.issued, func(pointer weak.Pointer[byte]) bool { return pointer.Value() == nil })
	g.maxLiveCount = max(g.maxLiveCount, len(g.issued))
	return nil
}

func TestLongRangeIsNotHeldInMemory(t *testing.T) {
	z, rows := newZone(t, 1, shard.Limits{}), &generatedRows{rowCount: 2000}
	rows.prefix, z.config.Storage, z.config.SliceKeyCount = z.findPartition(1, 1), rows, 4
	z.startNode(0)
	z.requireRowCount(2000, z.submit(txn.NoInputLimit, z.buildRemoteScan(0)))
	require.Less(t, rows.maxLiveCount, 10)
}

func TestWriteKeepsPersonalValuesOfLongRange(t *testing.T) {
	z := newZone(t, 1, shard.Limits{})
	prefix := z.findPartition(1, 0)
	var rows []storage.KeyVersion
	for slot := range uint32(8) {
		reference := txn.Reference{Owner: txn.ID{Origin: 1}, Slot: slot}
		rows = append(rows, storage.KeyVersion{Key: prefix.AppendInt(int64(slot)), Version: storage.Version{
			Row: row.Row(nil).AppendReference(reference), Personal: personal.Values(nil).Append(reference, bytes.Repeat([]byte{byte(slot)}, 1<<20)),
		}})
	}
	z.stores[0].WriteCheckpoint(storage.Checkpoint{Rows: rows})
	target := z.findPartition(9, 0)
	z.requireRowCount(8, z.submit(txn.NoInputLimit, tally{Spans: []txn.Span{txn.NewPrefixSpan(prefix)}, Targets: []txn.Key{target}, Row: rows[7].Row}))
	result, _ := z.engines[0].TryRead(&shard.ReadRequest{Span: txn.Span{Start: target}, Mode: shard.ReadGuessing, WithPersonal: true})
	require.True(t, bytes.Equal(rows[7].Personal, result.Rows[0].Personal))
}

func TestPlaceholdersDoNotLoadRowsBeyondInputLimit(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	blocker := z.buildRemoteScan(1)
	keys := z.storeRows(z.findPartition(10, 0), 2000)
	z.isLost = func(message.Message) bool { return true }
	reader := z.submit(16, blocker, tally{Targets: slices.Concat(blocker.Targets, keys)}, tally{Keys: keys[1999:]})
	require.Empty(t, z.outcomes)
	z.isLost = nil
	z.runTicks(5)
	require.Equal(t, shard.StatusTooLarge, z.outcomes[reader-1].Status)
	z.requireRowCount(1, reader)
	require.Less(t, z.engines[0].GetStatistics().CacheBytes, 200*testRowBytes)
}

func TestLargeInputsWaitForRoomInOutbox(t *testing.T) {
	z := newZone(t, 2, shard.Limits{OutboxBytes: 150 * testRowBytes})
	last := z.submit(txn.NoInputLimit, slices.Repeat([]tally{z.buildRemoteScan(100)}, 10)...)
	z.requireRowCount(0, z.submit(txn.NoInputLimit, tally{Keys: []txn.Key{z.findPartition(2, 1)}, Targets: []txn.Key{z.findPartition(3, 0)}}))
	for range 100 {
		require.LessOrEqual(t, z.engines[1].GetStatistics().OutboxCount, 3)
		if z.engines[0].IsCheckpointUrgent() {
			z.writeCheckpoints()
		}
		z.runTicks(1)
	}
	z.requireRowCount(100, last)
	require.False(t, z.engines[0].IsCheckpointUrgent())
}

func TestExecutionWaitsForOverdueCheckpoint(t *testing.T) {
	z := newZone(t, 1, shard.Limits{UnsavedBytes: 10 * testRowBytes})
	z.submit(txn.NoInputLimit, slices.Repeat([]tally{{Targets: []txn.Key{account}, Row: make(row.Row, testRowBytes)}}, 30)...)
	for checkpointCount := range 3 {
		z.runTicks(3)
		require.Len(t, z.outcomes, 10*(checkpointCount+1))
		require.True(t, z.engines[0].IsCheckpointUrgent())
		z.writeCheckpoints()
	}
}

func TestIdleSnapshotEndsAtHistoryLimit(t *testing.T) {
	const cacheBytes = 400 * testRowBytes
	// An insert supersedes almost nothing, but its row stays in memory with the absence that the snapshot sees.
	for _, isInsert := range []bool{false, true} {
		z := newZone(t, 1, shard.Limits{CacheBytes: cacheBytes, HistoryBytes: cacheBytes / 2})
		update := tally{Targets: []txn.Key{account}}
		request := shard.ReadRequest{Span: txn.Span{Start: account}, Position: z.outcomes[z.submit(txn.NoInputLimit, update)].Position}
		z.oldestSnapshot = request.Position.Time
		z.submit(txn.NoInputLimit, update)
		for _, step := range []struct {
			writeCount int
			expected   shard.ReadStatus
		}{{80, shard.ReadServed}, {400, shard.ReadTooOld}} {
			for range step.writeCount {
				key := otherAccount
				if isInsert {
					key = txn.NewKey(eu, 2).AppendInt(int64(z.serial))
				}
				z.submit(txn.NoInputLimit, tally{Targets: []txn.Key{key}, Row: make(row.Row, testRowBytes)})
				z.writeCheckpoints()
			}
			result, _ := z.engines[0].TryRead(&request)
			require.Equal(t, step.expected, result.Status, "isInsert is %v", isInsert)
			require.Less(t, z.engines[0].GetStatistics().CacheBytes, cacheBytes*9/8)
		}
	}
}

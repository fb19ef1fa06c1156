package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestSweepHidesItsRowsAcrossCheckpointsAndRestarts(t *testing.T) {
	const rowCount = 2500
	var digests []shard.Digest
	for _, isRestarted := range []bool{false, true} {
		h := newHarness(t)
		var keys []txn.Key
		for number := range int64(rowCount) {
			keys = append(keys, txn.NewKey(eu, 1).AppendInt(1).AppendInt(number))
			reference := txn.Reference{Owner: txn.ID{Origin: 1, Serial: uint64(number)}}
			record := h.newRecord(step{Key: keys[number], Row: buildBalance(number).AppendReference(reference)})
			record.ReferenceOwner, record.PersonalSlots = reference.Owner, []uint32{0}
			h.seal(eu, record, personal.Values(nil).Append(reference, []byte("name")))
		}
		runTurn := func() {
			for _, job := range h.engine.TakeWork().Jobs {
				job.Run()
				h.engine.FinishJob(job)
			}
			require.NoError(t, h.engine.Run(h.now))
			h.checkpoint()
		}
		isStoredWithValue := func(key txn.Key) bool {
			stored, err := h.storage.Get(key)
			require.NoError(t, err)
			return stored.Row.HasReference() || len(stored.Personal) > 0
		}
		snapshot := h.now
		record := h.newRecord(step{Key: account, IsErase: true})
		record.Footprint.Spans[0].IsBlind = true
		h.seal(eu, record, nil)
		position := txn.NewLocalPosition(txn.Seal{Time: h.now}, txn.Stream{Home: eu}, 0)
		h.checkpoint()
		for turnCount := 0; isStoredWithValue(keys[0]); turnCount++ {
			require.Less(t, turnCount, rowCount)
			runTurn()
		}
		if isRestarted {
			h.start()
		}

		lastKey := keys[rowCount-1]
		require.Equal(t, shard.StatusCommitted, h.outcomes[record.ID.Serial])
		require.True(t, isStoredWithValue(lastKey), "the checkpoint lies within the sweep")
		require.False(t, h.engine.GetPurgePoint().Covers(position))
		for _, key := range []txn.Key{keys[0], lastKey} {
			require.Equal(t, shard.ReadBlocked, h.read(key, h.now).Status)
			guess, _ := h.engine.TryRead(&shard.ReadRequest{Span: txn.Span{Start: key}, Mode: shard.ReadGuessing, WithPersonal: true})
			require.Equal(t, shard.ReadBlocked, guess.Status)
		}
		laterAdd := h.submitLocal(step{Key: lastKey, Delta: 1})
		for turnCount := 0; h.outcomes[laterAdd] == 0; turnCount++ {
			require.Less(t, turnCount, rowCount)
			runTurn()
		}

		require.True(t, h.engine.GetPurgePoint().Covers(position))
		require.Equal(t, buildBalance(rowCount).AppendNull(), h.read(lastKey, h.now).Rows[0].Row)
		for _, key := range keys {
			require.False(t, isStoredWithValue(key))
			if !isRestarted {
				require.Nil(t, h.read(key, snapshot).Rows[0].Personal)
			}
		}
		digests = append(digests, h.engine.CollectDigests()[eu])
	}
	require.Equal(t, digests[0], digests[1])
}

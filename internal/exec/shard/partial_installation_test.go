package shard_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// interceptedStorage calls onGet before each point read.
type interceptedStorage struct {
	storage.Reader
	onGet func(txn.Key)
}

func (s *interceptedStorage) Get(key txn.Key) (storage.Version, error) {
	s.onGet(key)
	return s.Reader.Get(key)
}

func guessPersonalRows(engine *shard.Engine, prefix txn.Key) shard.ReadResult {
	page, _ := engine.TryRead(&shard.ReadRequest{Span: txn.NewPrefixSpan(prefix), Mode: shard.ReadGuessing, WithPersonal: true, Limit: 100})
	return page
}

func TestPersonalScanWaitsForTheLastSliceOfItsWriter(t *testing.T) {
	z := newLimitedZone(t, shard.Limits{})
	engine, prefix := z.engines[0], z.findPartition(1, 0)
	var keys []txn.Key
	for index := range int64(longRowCount) {
		keys = append(keys, prefix.AppendInt(index))
	}
	z.isWorkHeld = true
	z.submit(txn.NoInputLimit, tally{Targets: keys})
	for engine.GetStatistics().DirtyCount == 0 {
		require.True(t, finishWork(engine, engine.TakeWork()))
		require.NoError(t, engine.Run(z.now))
	}
	require.Equal(t, shard.ReadBlocked, guessPersonalRows(engine, prefix).Status)
	require.Equal(t, shard.ReadServed, guessPersonalRows(engine, z.findPartition(2, 0)).Status)

	z.isWorkHeld = false
	z.runTicks(1)
	require.Len(t, guessPersonalRows(engine, prefix).Rows, longRowCount)
}

// A transaction that executes at once has no placeholders. The engine loads the second key between its two writes.
func TestPersonalScanWaitsForAWriterWithoutPlaceholders(t *testing.T) {
	h, entryKey := newHarness(t), txn.NewKey(eu, 1).AppendInt(1).AppendInt(1)
	var statuses []shard.ReadStatus
	h.engine = shard.NewEngine(shard.Config{
		Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "br"}, 1, 1), Eras: singleEra{}, OnOutcome: func(shard.Outcome) {},
		Storage: &interceptedStorage{Reader: &h.storage, onGet: func(key txn.Key) {
			if len(key) == len(entryKey) {
				statuses = append(statuses, guessPersonalRows(h.engine, account).Status)
			}
		}},
		Evaluate: func(_ workspace.Source, store kv.Store, _ []byte, _ bool) ([]byte, bool, error) {
			return nil, true, errors.Join(store.Put(account, buildBalance(1)), store.Put(entryKey, buildBalance(2)))
		},
	})
	h.submitLocal(step{Key: account, IsErase: true})
	require.Equal(t, []shard.ReadStatus{shard.ReadBlocked}, statuses)
	require.Len(t, guessPersonalRows(h.engine, account).Rows, 2)
}

package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

func TestLargeGlobalBatchIsExecutedOutsideTheTurn(t *testing.T) {
	key, config := txn.NewKey(txn.Global, 100), newTestConfig(func(message.Message) {})
	config.Evaluate = func(_ *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
		stored, err := store.Get(key, 0)
		require.NoError(t, err)
		return nil, true, store.Put(key, append(stored, program[0]))
	}
	x, err := New(testStartTime, config)
	require.NoError(t, err)
	for index, programBytes := range []int{1, maxInlineGlobalBytes, 1, maxInlineGlobalBytes} {
		number := uint64(index + 1)
		record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: number}, Homes: txn.NewHomeSet(txn.Global)}, Program: make([]byte, programBytes)}
		record.Program[0] = byte(number)
		batch := txn.Batch{Sequence: number, Seal: txn.Seal{Era: txn.Era(number), Time: testStartTime}, Entries: []txn.Entry{{Record: record.Encode()}}}
		x.followers.globalReplay.queue = append(x.followers.globalReplay.queue, feed.Delivery{Batch: batch})
	}
	for _, expectedEra := range []txn.Era{1, 3} {
		for range 2 {
			require.NoError(t, x.Tick(testStartTime))
		}
		require.Equal(t, expectedEra, x.GetNewestEra())
		jobs := x.TakeWork().Jobs
		require.Len(t, jobs, 1)
		jobs[0].Run()
		x.FinishJob(jobs[0])
	}
	require.NoError(t, x.Tick(testStartTime))
	stored, err := x.GetGlobalSnapshot(4).Get(key, 0)
	require.NoError(t, err)
	require.EqualValues(t, []byte{1, 2, 3, 4}, stored)
}

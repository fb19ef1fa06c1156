package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestCountersContinueAfterASnapshot(t *testing.T) {
	x, err := New(testStartTime, newTestConfig(func(message.Message) {}))
	require.NoError(t, err)
	x.inherited.homeTransferCount = 1
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: 1}, Homes: txn.NewHomeSet(0)}}
	batch := txn.Batch{Seal: txn.Seal{Time: testStartTime}, Entries: []txn.Entry{{Record: record.Encode()}}}
	for reloadCount := range uint64(3) {
		require.NoError(t, x.shards.Append(txn.Stream{}, &batch, nil))
		require.NoError(t, x.Run(testStartTime))
		require.NoError(t, x.Reload(testStartTime, nil, nil))
		require.Equal(t, reloadCount+1, x.GetStatistics().CommittedCount)
		require.EqualValues(t, 1, x.GetHomeTransferCount())
	}
}

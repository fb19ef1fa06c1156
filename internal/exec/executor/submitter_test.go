package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/feed"
)

func TestRecordIsResentAtOnceToAReelectedLeader(t *testing.T) {
	const leader = 2
	submitCount := 0
	x, err := New(testStartTime, newTestConfig(func(m message.Message) {
		if m.Kind == message.Submit && m.To == leader {
			submitCount++
		}
	}))
	require.NoError(t, err)
	f := x.followers.find(txn.Stream{})
	deliverBatch := func(startsTerm bool) {
		batch := txn.Batch{Sequence: f.sequence + 1, Seal: txn.Seal{Time: testStartTime + txn.Time(f.sequence)}, Leader: leader, StartsTerm: startsTerm}
		require.NoError(t, x.logs.appendDelivery(testStartTime, f, &feed.Delivery{Batch: batch}))
	}
	deliverBatch(true)
	footprint := txn.Footprint{Keys: []txn.KeyAccess{{Key: txn.NewKey(0, 1024).AppendInt(1)}}}
	x.Submit(testStartTime, &Submission{Record: txn.Record{Footprint: footprint}, Done: func(shard.Outcome) {}})
	deliverBatch(false)
	require.Equal(t, 1, submitCount)
	deliverBatch(true)
	require.Equal(t, 2, submitCount)
	deliverBatch(false)
	require.Equal(t, 2, submitCount)
}

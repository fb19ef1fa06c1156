package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// buildCheckpointSeed returns a checkpoint with a pending transaction, in the input format of codectest.AdaptMessage.
func buildCheckpointSeed(f *testing.F) []byte {
	x, err := New(testStartTime, newTestConfig(func(message.Message) {}))
	require.NoError(f, err)
	record := txn.Record{
		Header:    txn.Header{ID: txn.ID{Origin: 1, Serial: 1}, Expiry: testStartTime + 1, View: txn.InitialView},
		Footprint: txn.Footprint{Keys: []txn.KeyAccess{{Key: txn.NewKey(0, 1024), Mode: txn.Write}, {Key: txn.NewKey(1, 1024), Mode: txn.Write}}},
	}
	record.Homes, record.Buckets = record.Footprint.CollectHomes(), record.Footprint.CollectBuckets()
	record.Position = txn.NewCrossBorderPosition(txn.Seal{Time: testStartTime}, record.ID)
	batch := txn.Batch{Sequence: 1, Seal: txn.Seal{Time: testStartTime + 1}, Leader: 1, Entries: []txn.Entry{{Record: record.Encode()}}}
	require.NoError(f, x.logs.appendDelivery(testStartTime, x.followers.find(txn.Stream{}), &feed.Delivery{Batch: batch, Personal: [][]byte{nil}}))
	require.NoError(f, x.shards.Run(testStartTime))
	built, err := x.TakeCheckpoint().Build()
	require.NoError(f, err)
	require.Contains(f, string(built.State), string(record.Encode()))
	require.NoError(f, restoreCheckpoint(built.State, built.PersonalState))
	return append(append([]byte{byte(len(built.PersonalState))}, built.PersonalState...), built.State...)
}

func restoreCheckpoint(state, personalState []byte) error {
	config := newTestConfig(func(message.Message) {})
	config.State, config.PersonalState = state, personalState
	_, err := New(testStartTime, config)
	return err
}

func FuzzCheckpointState(f *testing.F) {
	codectest.Fuzz(f, [][]byte{buildCheckpointSeed(f)}, codectest.AdaptMessage(func(m message.Message) { _ = restoreCheckpoint(m.Public, m.Personal) }))
}

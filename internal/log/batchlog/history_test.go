package batchlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestElectionsDoNotEvictALongOutage(t *testing.T) {
	sealTime := txn.Time(0).Add(time.Hour)
	outages := outageList{}.observeBatch(0, &txn.Batch{StartsTerm: true, Seal: txn.Seal{Time: sealTime}}, false)
	for range 4 * maxOutageCount {
		outages = outages.observeBatch(sealTime, &txn.Batch{StartsTerm: true, Seal: txn.Seal{Time: sealTime.Add(2 * time.Second)}}, false)
		sealTime = sealTime.Add(2 * time.Second)
	}
	require.Len(t, outages, maxOutageCount)
	require.True(t, outages.containsTime(txn.Time(0).Add(time.Minute)))
	require.True(t, outages.containsTime(sealTime-1))
	require.False(t, outages.containsTime(sealTime.Add(-2*time.Second)))
}

func TestSnapshotOfLogFormatVersion2IsDecoded(t *testing.T) {
	tail := Tail{Batch: txn.Batch{Sequence: 9, Seal: txn.Seal{Time: 7}}, Hash: 5}
	for _, excerpts := range [][]excerptBatch{nil, {{sequence: 3, sealTime: 2, public: []byte("batch")}}} {
		state, err := decodeSnapshot(append(encodeExcerpts(excerpts), tail.encode()...), nil)
		require.NoError(t, err)
		require.Equal(t, snapshotState{tail: tail, excerpts: excerpts}, state)
	}
}

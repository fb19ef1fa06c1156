package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestOutboxKeepsRetainedEntriesThroughSweepsAndCheckpoints(t *testing.T) {
	const entryCount = 5000
	buildInputs := func(index int) sharedInputs {
		// Positions are out of order, as those of different homes are.
		return sharedInputs{position: txn.Position{Time: txn.Time(index * 7 % entryCount)}, payload: make([]byte, 1+index%300)}
	}
	var outbox, restored outboxChunks
	for index := range entryCount {
		outbox.add(&outboxEntry{inputs: buildInputs(index), writers: []int{index % 3}})
	}
	for round := range outboxSweepPeriod {
		outbox.sweep(func(int) bool { return round == outboxSweepPeriod-1 }, func(entry *outboxEntry) bool { return entry.writers[0] == 1 })
	}
	var w codec.Writer
	outbox.capture()(&w)
	r := codec.NewReader(w)
	restored.restore(&r, outboxChunkBytes)
	require.NoError(t, r.Finish())
	require.Equal(t, outbox.byteCount, restored.byteCount)
	for index := range entryCount {
		for _, chunks := range []*outboxChunks{&outbox, &restored} {
			inputs, isFound := chunks.find(buildInputs(index).position)
			if require.Equal(t, index%3 == 1, isFound); isFound {
				require.Equal(t, buildInputs(index), inputs)
			}
		}
	}
}

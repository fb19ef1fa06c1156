package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// addInterleavedEntry adds the entry with serial as a node that catches up does: its own home is far ahead of the others.
func (o *outboxChunks) addInterleavedEntry(serial int) txn.Position {
	position := txn.Position{Time: txn.Time(serial + serial%2*1e9)}
	o.add(&outboxEntry{inputs: sharedInputs{position: position, homes: txn.NewHomeSet(0), payload: append(make([]byte, 100), byte(serial))}, writers: []int{serial}})
	return position
}

func TestOutboxIndexHasExactlyTheRetainedEntries(t *testing.T) {
	var o outboxChunks
	var positions []txn.Position
	random, isDropped := rand.New(rand.NewPCG(1, 0)), map[int]bool{}
	for round := range 40 {
		for range random.IntN(1000) {
			positions = append(positions, o.addInterleavedEntry(len(positions)))
		}
		droppedBelow := random.IntN(len(positions) + 1)
		o.sweep(func(int) bool { return random.IntN(2) == 0 }, func(entry *outboxEntry) bool { return entry.writers[0] >= droppedBelow || entry.writers[0]%7 == 0 })
		if round%3 == 0 {
			continue
		}
		o.sweep(func(int) bool { return true }, func(entry *outboxEntry) bool {
			serial := entry.writers[0]
			isDropped[serial] = serial%5 == round%5
			return !isDropped[serial]
		})
		foundCount := 0
		for serial, position := range positions {
			if inputs, isFound := o.find(position); isFound {
				require.False(t, isDropped[serial])
				require.Equal(t, byte(serial), inputs.payload[100])
				foundCount++
			}
		}
		require.Equal(t, o.entryCount, foundCount)
		require.Len(t, o.index, foundCount)
	}
}

// BenchmarkFindMissingOutboxEntry measures a request for a transaction that the node has yet to reach.
func BenchmarkFindMissingOutboxEntry(b *testing.B) {
	const entryCount = 200_000
	var o outboxChunks
	for serial := range entryCount {
		o.addInterleavedEntry(serial)
	}
	o.find(txn.Position{Time: entryCount})
	for serial := txn.Time(entryCount); b.Loop(); serial++ {
		o.find(txn.Position{Time: serial})
	}
}

package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestMirrorReceivesCompressedBatchesUnchanged(t *testing.T) {
	for _, isCompressed := range []bool{false, true} {
		n := newTestNetwork(t, 7, false)
		n.sources[1].publisher.ShouldCompress = func(txn.NodeID) bool { return isCompressed }
		n.advance(5 * time.Millisecond)
		for _, programBytes := range []int{10, 100 << 10, 10, minCompressedBytes} {
			n.appendBatch(programBytes, 0)
			n.batches[len(n.batches)-1].FrozenBelow = 3
		}
		n.advance(time.Millisecond)
		require.Len(t, n.inFlight, 1)
		require.Equal(t, isCompressed, len(n.inFlight[0].Public) < minCompressedBytes)
		n.appendBatch(maxCompressedBytes-1000, 0)
		n.appendBatch(maxCompressedBytes, 0)
		n.advance(5 * time.Millisecond)
		require.NoError(t, n.lastError)
		require.Len(t, n.delivered, len(n.batches))
		for i, delivery := range n.delivered {
			require.Equal(t, n.batches[i].Public, delivery.Encoded)
			require.Equal(t, n.batches[i].FrozenBelow, delivery.Batch.FrozenBelow)
		}
	}
}

func TestMirrorsShareOneFrameOfEachBatch(t *testing.T) {
	var c compressor
	var previous, previousFrame []byte
	for i := range 3 * cachedFrameCount {
		public := slices.Repeat([]byte{byte(i)}, minCompressedBytes)
		frame := c.compressBatch(public)
		if require.NotEqual(t, previousFrame, frame); previous != nil {
			require.Same(t, &previousFrame[0], &c.compressBatch(slices.Clone(previous))[0])
		}
		previous, previousFrame = public, frame
	}
	require.Len(t, c.frames, cachedFrameCount)
}

func TestFrameOfAnotherLengthIsRefused(t *testing.T) {
	frame := new(compressor).compressBatch(make([]byte, 1<<20))
	for _, declaredBytes := range []int{1, 1<<20 - 1, 1<<20 + 1} {
		p := response{batches: []EncodedBatch{{Public: make([]byte, declaredBytes)}}, frames: [][]byte{frame}}
		_, err := Decompress(p.encode(1, false))
		require.ErrorIs(t, err, codec.ErrCorrupt)
	}
}

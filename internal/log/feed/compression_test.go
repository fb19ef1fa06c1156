package feed

import (
	"math/rand/v2"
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
	const batchCount = 200
	var c compressor
	buildBatch := func(sequence uint64) []byte { return slices.Repeat([]byte{byte(sequence)}, minCompressedBytes) }
	var frames [][]byte
	for sequence := range uint64(batchCount) {
		frames = append(frames, c.compressBatch(sequence, buildBatch(sequence)))
		c.dropFrames(0)
	}
	require.NotEqual(t, frames[7], c.compressBatch(7, buildBatch(8)), "a replaced batch needs a new frame")
	c.dropFrames(8)
	for sequence := uint64(8); sequence < batchCount; sequence++ {
		require.Same(t, &frames[sequence][0], &c.compressBatch(sequence, buildBatch(sequence))[0])
		c.dropFrames(sequence + 1)
		require.Len(t, c.frames, int(batchCount-1-sequence))
	}
	require.Zero(t, c.byteCount)
}

func TestFramesForALaggingMirrorAreBounded(t *testing.T) {
	var c compressor
	public := make([]byte, maxCompressedBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(public)
	for sequence := range uint64(maxCachedFrameBytes/maxCompressedBytes + 2) {
		c.compressBatch(sequence, public)
		c.dropFrames(0)
		require.LessOrEqual(t, c.byteCount, maxCachedFrameBytes)
		require.Equal(t, sequence, c.frames[len(c.frames)-1].sequence)
	}
}

func TestFrameOfAnotherLengthIsRefused(t *testing.T) {
	frame := new(compressor).compressBatch(1, make([]byte, 1<<20))
	for _, declaredBytes := range []int{1, 1<<20 - 1, 1<<20 + 1} {
		p := response{batches: []EncodedBatch{{Public: make([]byte, declaredBytes)}}, frames: [][]byte{frame}}
		_, err := Decompress(p.encode(1, false))
		require.ErrorIs(t, err, codec.ErrCorrupt)
	}
}

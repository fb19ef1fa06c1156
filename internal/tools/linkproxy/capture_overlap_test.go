package linkproxy

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValueThatIsSplitAcrossChunksIsContiguousInTheCapture(t *testing.T) {
	const canary = "split-canary"
	frame := slices.Concat([]byte{1, 4: byte(len(canary)), 12: 0}, []byte(canary))
	stream := slices.Concat(frame, frame)
	for chunkBytes := 1; chunkBytes <= len(frame); chunkBytes++ {
		var overlap captureOverlap
		var capture string
		for chunk := range slices.Chunk(stream, chunkBytes) {
			capture += string(overlap.extendChunk(chunk)) + "<another stream>"
		}
		require.GreaterOrEqual(t, strings.Count(capture, canary), 2, "chunks of %d bytes", chunkBytes)
	}
	var overlap captureOverlap
	require.Equal(t, stream, slices.Concat(overlap.extendChunk(frame), overlap.extendChunk(frame)), "whole frames are not repeated")
}

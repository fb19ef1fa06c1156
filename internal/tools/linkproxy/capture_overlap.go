package linkproxy

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/net/transport"
)

// overlapBytes is the longest value that a search of a capture is certain to find.
const overlapBytes = 1024

// captureOverlap keeps a value contiguous in a capture file even if it arrives in two chunks, between
// which other streams may append theirs.
type captureOverlap struct {
	// preambleBytes is the length of what still precedes the first frame.
	preambleBytes int
	frames        transport.FrameCursor
	// tail is the end of the previous chunks, if they end inside a frame.
	tail []byte
}

// extendChunk returns what to capture for the stream's next chunk: data, after a repeat of tail.
func (o *captureOverlap) extendChunk(data []byte) []byte {
	skippedBytes := min(o.preambleBytes, len(data))
	o.preambleBytes -= skippedBytes
	isInsideFrame := o.frames.Advance(data[skippedBytes:])
	if o.tail != nil {
		data = slices.Concat(o.tail, data)
	}
	if o.tail = nil; isInsideFrame {
		o.tail = bytes.Clone(data[max(0, len(data)-overlapBytes):])
	}
	return data
}

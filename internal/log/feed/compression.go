package feed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
)

// Only the public sections of whole batches are compressed, so no length depends on a personal value (journal/log-throughput.md).
const (
	// A batch below minCompressedBytes would save too little for the fixed cost of a frame. One above maxCompressedBytes has a single
	// large record, and would delay the heartbeats behind it.
	minCompressedBytes = 16 << 10
	maxCompressedBytes = 2 << 20
	// A batch is compressed in independent chunks of chunkBytes, on up to maxEncoderCount cores.
	chunkBytes, maxEncoderCount = 128 << 10, 4
	// cachedFrameCount exceeds the batches of remoteSendInterval, so that the mirrors that have caught up share each frame.
	cachedFrameCount = 8
)

// The options are constant and valid. The transport and the hash chain make a frame's checksum redundant.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(maxEncoderCount),
			zstd.WithWindowSize(chunkBytes))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(maxCompressedBytes))
		return decoder
	})
)

// compressor compresses each batch once for all mirrors.
type compressor struct {
	// frames is in the order of insertion.
	frames []cachedFrame
}

type cachedFrame struct{ public, frame []byte }

// addFrames sets outgoing.frames, if it compresses any of the batches.
func (c *compressor) addFrames(outgoing *response) {
	byteCount := 0
	for i, batch := range outgoing.batches {
		if byteCount += len(batch.Public); len(batch.Public) < minCompressedBytes || len(batch.Public) > maxCompressedBytes || byteCount > windowBytes {
			continue
		}
		if outgoing.frames == nil {
			outgoing.frames = make([][]byte, len(outgoing.batches))
		}
		outgoing.frames[i] = c.compressBatch(batch.Public)
	}
}

func (c *compressor) compressBatch(public []byte) []byte {
	// Different batches differ in their first bytes, and a batch from the log's cache is equal by its address.
	if index := slices.IndexFunc(c.frames, func(cached cachedFrame) bool { return string(cached.public) == string(public) }); index >= 0 {
		return c.frames[index].frame
	}
	frame := compressChunks(public)
	c.frames = append(slices.Delete(c.frames, 0, max(len(c.frames)+1-cachedFrameCount, 0)), cachedFrame{public, frame})
	return frame
}

// compressChunks returns one frame for each chunk of data. A decoder reads their concatenation like a single frame.
func compressChunks(data []byte) []byte {
	chunks := slices.Collect(slices.Chunk(data, chunkBytes))
	compressChunk := func(index int) {
		chunks[index] = getEncoder().EncodeAll(chunks[index], make([]byte, 0, len(chunks[index])*2/3))
	}
	var encoders sync.WaitGroup
	for index := 1; index < len(chunks); index++ {
		encoders.Go(func() { compressChunk(index) })
	}
	compressChunk(0)
	encoders.Wait()
	return bytes.Join(chunks, nil)
}

// Decompress returns a message of Kind MirrorBatches as it would be without compression. Subscriber.Receive accepts both forms, so this only
// moves the work to the caller's goroutine. It is safe for concurrent use.
func Decompress(m message.Message) (message.Message, error) {
	r := codec.NewReader(m.Public)
	if _, hasFrames := decodeResponseHeader(&r); !hasFrames {
		return m, nil
	}
	header, batchCount := m.Public[:len(m.Public)-len(r.GetRemaining())], r.GetCount()
	byteCount := len(m.Public)
	for i, sizes := 0, r; i < batchCount; i++ {
		if batch := decodeWireBatch(&sizes); batch.plainLength > 0 {
			byteCount += int(min(batch.plainLength, maxCompressedBytes)) - len(batch.data)
		}
	}
	if byteCount > len(m.Public)+windowBytes {
		return m, fmt.Errorf("the batches have %d bytes, which exceeds a window: %w", byteCount, codec.ErrCorrupt)
	}
	// The decoder's fast path copies whole words beyond its output.
	const slackBytes = 64
	w := append(make(codec.Writer, 0, byteCount+slackBytes), header[:len(header)-1]...)
	w.PutBool(false)
	w.PutCount(batchCount)
	for range batchCount {
		batch := decodeWireBatch(&r)
		if batch.plainLength == 0 {
			batch.encode(&w)
			continue
		}
		wireBatch{frozenBelow: batch.frozenBelow}.encodePrefix(&w)
		w.PutUint(batch.plainLength)
		extended, err := getDecoder().DecodeAll(batch.data, w)
		if err != nil || uint64(len(extended)-len(w)) != batch.plainLength {
			return m, fmt.Errorf("a frame does not hold a batch of %d bytes: %w", batch.plainLength, errors.Join(err, codec.ErrCorrupt))
		}
		w = extended
	}
	if err := r.Finish(); err != nil {
		return m, err
	}
	m.Public = w
	return m, nil
}

package feed

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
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
	// maxCachedFrameBytes covers over a second of a log at 250,000 records a second. Only a mirror that lags further needs frames of its own.
	maxCachedFrameBytes = 32 << 20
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
	// frames is in ascending order of sequence, and has byteCount bytes.
	frames    []cachedFrame
	byteCount int
}

type cachedFrame struct {
	// hash is that of the batch, which a recovery may replace.
	sequence, hash uint64
	frame          []byte
}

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
		outgoing.frames[i] = c.compressBatch(outgoing.startSequence+uint64(i), batch.Public)
	}
}

func (c *compressor) compressBatch(sequence uint64, public []byte) []byte {
	hash := xxhash.Sum64(public)
	index, isCached := slices.BinarySearchFunc(c.frames, sequence, func(cached cachedFrame, sequence uint64) int { return cmp.Compare(cached.sequence, sequence) })
	if isCached && c.frames[index].hash == hash {
		return c.frames[index].frame
	}
	frame := compressChunks(public)
	c.frames, c.byteCount = slices.Insert(c.frames, index, cachedFrame{sequence, hash, frame}), c.byteCount+len(frame)
	return frame
}

// dropFrames drops the frames below neededSequence, and then the oldest ones beyond maxCachedFrameBytes.
func (c *compressor) dropFrames(neededSequence uint64) {
	for len(c.frames) > 0 && (c.frames[0].sequence < neededSequence || c.byteCount > maxCachedFrameBytes) {
		c.byteCount -= len(c.frames[0].frame)
		c.frames[0], c.frames = cachedFrame{}, c.frames[1:]
	}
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

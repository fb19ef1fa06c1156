// Package codectest is the common part of the fuzz targets of binary decoders.
package codectest

import (
	"bytes"
	"runtime/metrics"
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
)

// A decoder may allocate maxFixedBytes, and maxBytesPerInputByte for each byte of its input. The
// former also covers the runtime's delay in counting small allocations.
const (
	maxFixedBytes        = 16 << 20
	maxBytesPerInputByte = 2048
)

// Decoder decodes data, and discards the result.
type Decoder func(data []byte)

// Fuzz checks that no decoder panics, modifies its input, or trusts a length in it.
func Fuzz(f *testing.F, seeds [][]byte, decoders ...Decoder) {
	for _, length := range []int{0, 4, 9, 24, 64} {
		for _, filler := range []byte{0, 1, 2, 0xff} {
			f.Add(bytes.Repeat([]byte{filler}, length))
		}
	}
	for _, seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for index, decode := range decoders {
			input := bytes.Clone(data)
			before := countAllocatedBytes()
			decode(input[:len(input):len(input)])
			byteCount := countAllocatedBytes() - before
			if !bytes.Equal(input, data) {
				t.Fatalf("decoder %d modified its input", index)
			}
			if byteCount > uint64(maxFixedBytes+maxBytesPerInputByte*len(data)) {
				t.Fatalf("decoder %d allocated %d bytes for %d bytes of input", index, byteCount, len(data))
			}
		}
	})
}

func countAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// AdaptReader returns the Decoder of a function that takes a codec.Reader.
func AdaptReader[T any](decode func(*codec.Reader) T) Decoder {
	return func(data []byte) {
		r := codec.NewReader(data)
		decode(&r)
	}
}

// AdaptMessage returns the Decoder of a function that takes a message. The first byte of the data is
// the length of the personal part, which follows it.
func AdaptMessage(decode func(message.Message)) Decoder {
	return func(data []byte) {
		if len(data) > 0 {
			end := min(1+int(data[0]), len(data))
			decode(message.Message{Personal: data[1:end:end], Public: data[end:]})
		}
	}
}

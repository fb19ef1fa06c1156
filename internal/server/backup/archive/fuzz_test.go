package archive

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
)

func newBytesReader(data []byte) *fileReader {
	return &fileReader{file: bytes.NewReader(data), size: int64(len(data))}
}

func readAllBlocks(r *fileReader) {
	for next, err := r.readBlock(); err == nil; next, err = r.readBlock() {
		_ = next.loadValues()
	}
}

// A mutation fails the checksum of its frame, so the last two decoders put valid frames around the data.
func FuzzFiles(f *testing.F) {
	segment := writeTestSegment(f, 3).readFile(f)
	r := newBytesReader(segment)
	require.NoError(f, r.readDescription(new(segmentDescription)))
	rows, err := r.readFrame()
	require.NoError(f, err)
	block := append(append([]byte{byte(len(rows))}, rows...), segment[r.offset:]...)
	codectest.Fuzz(f, [][]byte{segment, block, []byte(`{"segments":[{}]}`)},
		func(data []byte) {
			if r := newBytesReader(data); r.readDescription(new(segmentDescription)) == nil {
				readAllBlocks(r)
			}
		},
		func(data []byte) {
			for _, description := range []any{new(Header), new(Manifest), new(segmentDescription)} {
				file := &fileBuilder{data: bytes.Clone(segment[:len(fileMagic)+4])}
				file.appendFrame(data)
				_ = newBytesReader(file.data).readDescription(description)
			}
		},
		func(data []byte) {
			// The first byte is the length of the frame, and the slots follow that.
			if len(data) > 0 {
				var file fileBuilder
				end := min(1+int(data[0]), len(data))
				file.appendFrame(data[1:end])
				for _, isPlaintext := range []bool{false, true} {
					r := newBytesReader(append(file.data, data[end:]...))
					r.isPlaintext = isPlaintext
					readAllBlocks(r)
				}
			}
		},
	)
}

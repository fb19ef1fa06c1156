package raftlog

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
)

func FuzzSegmentFrames(f *testing.F) {
	frame := append(make([]byte, frameHeaderBytes), 1, 2, 3)
	finishFrame(frame, 1, fileHeaderBytes)
	codectest.Fuzz(f, [][]byte{appendFileHeader(nil), frame},
		func(data []byte) { _ = checkFileVersion(data) },
		func(data []byte) { _, _ = parseFrame(data, 1, fileHeaderBytes) },
		func(data []byte) { _, _ = decodePublicFrame(data, 1, fileHeaderBytes) },
		func(data []byte) { _, _ = decodePublicFrame(data, 1, 2*fileHeaderBytes) },
		codectest.AdaptReader(DecodePromise),
	)
}

package snapshot

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/message"
)

func FuzzChunk(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptMessage(func(m message.Message) {
			r := codec.NewReader(m.Public)
			decodeChunkID(&r)
			_, _ = decodeChunk(&r, m.Personal, false)
		}),
	)
}

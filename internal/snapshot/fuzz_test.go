package snapshot

import (
	"testing"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/codec/codectest"
	"github.com/domicile-db/domicile/internal/message"
)

func FuzzChunk(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptMessage(func(m message.Message) {
			r := codec.NewReader(m.Public)
			decodeChunkID(&r)
			_, _ = decodeChunk(&r, m.Personal)
		}),
	)
}

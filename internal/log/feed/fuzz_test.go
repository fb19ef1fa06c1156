package feed

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/message"
)

func FuzzMessages(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptMessage(func(m message.Message) { _, _ = DecodeRequest(m) }),
		codectest.AdaptMessage(func(m message.Message) {
			decoded, _ := decodeResponse(m)
			for _, batch := range decoded.batches {
				_, _ = batch.decode(true)
			}
		}),
	)
}

package logserver

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/message"
)

func FuzzMessages(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptMessage(func(m message.Message) { _, _, _ = DecodeFreeze(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _, _ = DecodeFreezeReply(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _, _, _ = DecodeSubmit(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _ = decodeProgress(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _, _ = decodeReadIndexRequest(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _, _ = DecodeReadIndexReply(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _, _ = DecodeClockReply(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _ = decodeEraSchedule(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _, _ = DecodeCertificate(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _ = decodePromises(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _ = DecodeBatchVerificationReply(m) }),
	)
}

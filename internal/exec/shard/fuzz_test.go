package shard

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func FuzzMessages(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptReader(DecodeDigestWindow),
		codectest.AdaptReader(DecodeQuarantine),
		codectest.AdaptMessage(func(m message.Message) { _ = DecodeReadReply(m, func(uint64, ReadResult) {}) }),
		codectest.AdaptMessage(func(m message.Message) { _ = decodePositions(m, func(txn.Position, txn.HomeSet) {}) }),
		codectest.AdaptMessage(func(m message.Message) {
			_ = decodeItems(m, func(r *codec.Reader, _ personal.Values) { decodeSharedInputs(r, 0) })
		}),
	)
}

package batchlog

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

func FuzzEntriesAndSnapshots(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptMessage(func(m message.Message) { _, _ = decodeEntry(raftlog.Entry{Public: m.Public, Personal: m.Personal}) }),
		func(data []byte) { _, _ = decodeSnapshot(data, data) },
		func(data []byte) { _, _ = decodeTail(data) },
	)
}

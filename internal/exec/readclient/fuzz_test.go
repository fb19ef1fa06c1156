package readclient

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/message"
)

func FuzzStatementMessages(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptMessage(func(m message.Message) { _, _ = DecodeStatementRequests(m) }),
		codectest.AdaptMessage(func(m message.Message) { _ = new(Client).receiveStatementResultsLocked(m) }),
	)
}

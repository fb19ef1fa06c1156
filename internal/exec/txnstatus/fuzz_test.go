package txnstatus

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/message"
)

func FuzzTickets(f *testing.F) {
	codectest.Fuzz(f, [][]byte{[]byte(new(Ticket).String())},
		func(data []byte) { _, _ = ParseTicket(string(data)) },
		codectest.AdaptMessage(func(m message.Message) { _, _, _ = DecodeRequest(m) }),
		codectest.AdaptMessage(func(m message.Message) { _, _, _ = DecodeReply(m) }),
	)
}

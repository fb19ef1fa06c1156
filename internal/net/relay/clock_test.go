package relay_test

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestClockMessagesTakeADetourAroundACutLink(t *testing.T) {
	n := newTestNetwork(t)
	n.setCut(func(from, to txn.NodeID) bool { return from < usNode && to >= brNode })
	for _, kind := range []message.Kind{message.ZoneClockProbe, message.ZoneClockReply} {
		n.requireHopCount(2, message.Message{To: brNode, Kind: kind, Public: []byte("readings")})
	}
}

package linkproxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestLostWriteArrivesInOrderAfterTheRetransmissionTimeout(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "eu")
	sender, receiver := n.openLink(1, 2)
	require.ErrorContains(t, n.proxy.AddFault(Fault{LossPercent: 101}), "expected 0 to 100")
	require.NoError(t, n.proxy.AddFault(Fault{SideA: []txn.NodeID{2}, SideB: []txn.NodeID{1}, LossPercent: 100}))
	start := time.Now()
	writeText(t, sender, "first")
	writeText(t, sender, "second")
	requireText(t, receiver, "firstsecond")
	require.GreaterOrEqual(t, time.Since(start), retransmissionTimeout-deliveryTolerance)
}

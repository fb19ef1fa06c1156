package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestRegionIsRemoteOnlyWhileANearerOneIsReachable(t *testing.T) {
	const usNode, brNode txn.NodeID = 4, 7
	r := NewRouter(1, placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, 1), nil)
	require.False(t, r.IsRemote(brNode), "nothing is measured")

	r.links[1], r.links[2] = link{peer: usNode, roundTrip: time.Millisecond}, link{peer: brNode, roundTrip: minRemoteRoundTrip - 1}
	require.False(t, r.IsRemote(brNode), "both regions are near")

	r.links[2].roundTrip = minRemoteRoundTrip
	require.True(t, r.IsRemote(brNode))
	require.False(t, r.IsRemote(usNode))

	r.links[1].unansweredCount = maxUnansweredCount + 1
	require.False(t, r.IsRemote(brNode), "the nearer region is cut off")
}

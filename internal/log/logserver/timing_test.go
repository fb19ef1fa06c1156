package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Its heartbeats still arrive, and gateways refuse the home after 1.5 s without a batch.
func TestRegionalLeaderThatReceivesNothingIsReplaced(t *testing.T) {
	t.Parallel()
	for _, startDelay := range []time.Duration{2200 * time.Millisecond, 2700 * time.Millisecond} {
		c := newTestCluster(t, 1, 1)
		c.advance(startDelay)
		require.EqualValues(t, 1, c.history.getTail(txn.Stream{}).Leader)
		c.nodes[0].dropsAllMessages = true
		c.advance(1300 * time.Millisecond)
		require.NotEqualValues(t, 1, c.history.getTail(txn.Stream{}).Leader, "after a cut at %v", startDelay)
	}
}

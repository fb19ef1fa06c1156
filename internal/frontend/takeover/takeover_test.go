package takeover

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

type fakeProber struct{ suspects, outliers []txn.NodeID }

func (p *fakeProber) SuspectNode(node txn.NodeID) { p.suspects = append(p.suspects, node) }
func (p *fakeProber) ListOutliers() []txn.NodeID  { return p.outliers }

func TestBacklogThatAdvancesIsNotTakenOver(t *testing.T) {
	p := &fakeProber{}
	m := NewMonitor(p)
	require.False(t, m.IsDue([]txn.NodeID{1}, 0, 0))
	require.Empty(t, p.suspects)
	require.False(t, m.IsDue([]txn.NodeID{1, 2}, time.Hour, Delay))
	require.Equal(t, []txn.NodeID{1}, p.suspects)
	require.True(t, m.IsDue([]txn.NodeID{1, 2}, time.Hour, 2*Delay))
}

func TestOnlyALastingOutlierLosesItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &fakeProber{}
		m := NewMonitor(p)
		for _, p.outliers = range [][]txn.NodeID{{1}, nil, {1}} {
			require.False(t, m.IsDue([]txn.NodeID{1}, time.Hour, 0))
			time.Sleep(minOutlierDuration)
		}
		require.True(t, m.IsDue([]txn.NodeID{1}, time.Hour, 0))
		require.False(t, m.IsDue([]txn.NodeID{1, 2}, time.Hour, 0), "node 2 takes over alone")
		p.outliers = nil
		require.False(t, m.IsDue([]txn.NodeID{1}, time.Hour, 0))
	})
}

package executor

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestRoundTripToARegionIgnoresItsSlowLeader(t *testing.T) {
	const us, leader = txn.Home(1), txn.NodeID(4)
	const fast, slow = 100 * time.Millisecond, 1900 * time.Millisecond
	for expected, slowNodes := range map[time.Duration][]txn.NodeID{fast: {leader}, slow: {4, 5, 6}} {
		var probed []txn.NodeID
		x, err := New(testStartTime, newTestConfig(func(m message.Message) { probed = append(probed, m.To) }))
		require.NoError(t, err)
		estimate := x.getDelay(us)
		x.followers.byHome[us][0].leader = leader
		estimate.addSample(delaySample{arrival: fast / 2, roundTrip: fast})
		for i := range 2 * delaySampleCount {
			probed = nil
			x.probeClocks(testStartTime.Add(time.Duration(i) * clockProbeInterval))
			for _, node := range probed {
				roundTrip := fast
				if slices.Contains(slowNodes, node) {
					roundTrip = slow
				}
				estimate.addSample(delaySample{arrival: roundTrip / 2, roundTrip: roundTrip})
			}
		}
		require.Equal(t, expected, estimate.roundTrip)
		require.Equal(t, slow/2, estimate.arrival, "a position must allow for the way to the leader")
	}
}

package digestcheck

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// Region us has made wrong writes to its own home, while br is too far behind to decide.
func TestHomeIsRefusedUntilAMajorityConfirmsThisRegion(t *testing.T) {
	const eu, us, br = 0, 1, 2
	topology := placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, 2)
	checkers, isLagging, now := make([]*Checker, topology.GetNodeCount()), true, txn.Time(0)
	for index := range checkers {
		node := txn.NodeID(index + 1)
		region := topology.GetLocation(node).Region
		checkers[index] = New(Config{
			Self: node, Topology: topology, Logger: slog.New(slog.DiscardHandler),
			CollectDigests: func() []shard.Digest {
				digests := make([]shard.Digest, topology.GetHomes().Count())
				if region != br || !isLagging {
					digests[us] = shard.Digest{Windows: []shard.DigestWindow{{Sum: []uint64{eu: 1, us: 2, br: 1}[region]}}, FinalBelow: txn.Seal{Era: 1}}
				}
				return digests
			},
			GetBucketMaps: func() *placement.BucketMaps { return placement.NewBucketMaps(topology) },
			Send: func(m message.Message) {
				m.From = node
				require.NoError(t, checkers[m.To-1].Step(m))
			},
		})
	}
	requireRefusedHomes := func(expected map[txn.Home]txn.HomeSet) {
		for range 4 {
			now = now.Add(roundInterval)
			for _, c := range checkers {
				err := c.Tick(now)
				require.True(t, err == nil || c.region == us && !isLagging, "region %d: %v", c.region, err)
			}
		}
		for _, c := range checkers {
			require.Equal(t, expected[c.region], c.GetRefusedHomes(), "node %d", c.config.Self)
		}
	}
	requireRefusedHomes(map[txn.Home]txn.HomeSet{eu: txn.NewHomeSet(us)})
	isLagging = false
	requireRefusedHomes(nil)
}

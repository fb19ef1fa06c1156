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

// applyMove returns maps after all steps of a move of region 0 to setCount replica sets, which switches in switchEra.
func applyMove(maps *placement.BucketMaps, switchEra txn.Era, setCount int) *placement.BucketMaps {
	for i, phase := range []placement.Phase{placement.Copying, placement.Switched, placement.Deleting, placement.Stable} {
		maps = maps.ApplyStep(1, switchEra+txn.Era(i)-1, placement.MapStep{Version: maps.GetState(0).Version, Phase: phase, Target: placement.NewModuloOwners(setCount)})
	}
	return maps
}

// Region 0 gives buckets to an added set in era 2, and takes them back in era 6. In between, that set's writes have the sum 40 of 100.
func TestSumsAreThoseOfTheOwnersBelowTheLimit(t *testing.T) {
	const growthEra, drainEra = 2, 6
	between, after := txn.Seal{Era: drainEra}, txn.Seal{Era: drainEra, Time: 1_000_000}
	for name, test := range map[string]struct {
		limit txn.Seal
		// zoneSize is the size of region 0 that all nodes know.
		zoneSize                int
		isDrained, isAddedAgain bool
		wrongAmount             uint64
		expectedDifferingHomes  txn.HomeSet
	}{
		"the set is dropped":                  {limit: between, zoneSize: 1, isDrained: true},
		"the set is dropped and added again":  {limit: between, zoneSize: 2, isDrained: true, isAddedAgain: true},
		"the runner does not know of the set": {limit: between, zoneSize: 1},
		"a wrong write beside the set":        {limit: between, zoneSize: 2, wrongAmount: 1, expectedDifferingHomes: txn.NewHomeSet(0)},
		"equal writes after the drain":        {limit: after, zoneSize: 1, isDrained: true},
		"a wrong write after the drain":       {limit: after, zoneSize: 1, isDrained: true, wrongAmount: 1, expectedDifferingHomes: txn.NewHomeSet(0)},
	} {
		t.Run(name, func(t *testing.T) {
			topology := placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, 1)
			topology.SetZoneSize(0, test.zoneSize)
			maps := applyMove(placement.NewBucketMaps(topology), growthEra, 2)
			if test.isDrained {
				maps = applyMove(maps, drainEra, 1)
			}
			checkers := map[txn.NodeID]*Checker{}
			for _, node := range topology.ListNodes() {
				digests := make([]shard.Digest, topology.GetHomes().Count())
				digests[0].FinalBelow = test.limit
				switch location := topology.GetLocation(node); {
				case location.Region != 0:
					digests[0].Windows = []shard.DigestWindow{{Sum: 100}}
				case location.Index == 0:
					digests[0].Windows = []shard.DigestWindow{{Sum: 60 + test.wrongAmount}, {Start: between, Sum: 40}}
				case !test.isAddedAgain:
					digests[0].Windows = []shard.DigestWindow{{Sum: 40}}
				}
				checkers[node] = New(Config{
					Self: node, Topology: topology, Logger: slog.New(slog.DiscardHandler), CollectDigests: func() []shard.Digest { return digests },
					GetBucketMaps: func() *placement.BucketMaps { return maps },
					Send: func(m message.Message) {
						m.From = node
						require.NoError(t, checkers[m.To].Step(m))
					},
				})
			}
			for elapsed := roundInterval; elapsed <= 3*roundInterval; elapsed += roundInterval {
				require.NoError(t, checkers[1].Tick(txn.Time(0).Add(elapsed)))
			}
			require.Equal(t, test.expectedDifferingHomes, checkers[1].GetDifferingHomes())
		})
	}
}

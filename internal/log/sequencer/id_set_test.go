package sequencer

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestIDSetKeepsEachIDUntilItsExpiryAndInventsNone(t *testing.T) {
	const stepCount, maxLifetime = 20_000, 300
	var set idSet
	random, expiries := rand.New(rand.NewPCG(1, 0)), map[txn.ID]txn.Time{}
	for now := range txn.Time(stepCount) {
		// The serials wrap around.
		id := txn.ID{Origin: txn.NodeID(random.IntN(2)), Serial: math.MaxUint64 - 1000 + uint64(now)/2 + random.Uint64N(100)}
		set.removeExpired(now)
		if expiry, wasAdded := expiries[id]; !wasAdded {
			require.False(t, set.contains(id))
			expiries[id] = now + txn.Time(random.IntN(maxLifetime))
			set.add(id, expiries[id])
		} else if expiry >= now {
			require.True(t, set.contains(id))
		}
	}
	set.removeExpired(stepCount + maxLifetime)
	require.Empty(t, set.members)
	require.Empty(t, set.queue)
}

package hometransfer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestOnlyForeignRecordsInsideACopiedRangeMayHaveBeenMissed(t *testing.T) {
	const eu, us = txn.Home(0), txn.Home(1)
	e := NewEndpoint(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), Random: rand.New(rand.NewPCG(1, 0))})
	mayHaveMissed := func(expiry txn.Time, homes ...txn.Home) bool {
		return e.MayHaveMissed(&txn.Header{Expiry: expiry, Homes: txn.NewHomeSet(homes...)})
	}
	require.False(t, mayHaveMissed(150, us))

	e.missed.extend(150, 200)
	e.noteDiscarded(&txn.Header{ID: txn.ID{Origin: 2}, Expiry: 100})
	e.noteDiscarded(&txn.Header{ID: txn.ID{Origin: 4}, Expiry: 50})
	for expiry, expected := range map[txn.Time]bool{50: false, 99: false, 100: true, 200: true, 201: false} {
		require.Equal(t, expected, mayHaveMissed(expiry, us), "expiry %d", expiry)
	}
	require.False(t, mayHaveMissed(150, eu, us))
}

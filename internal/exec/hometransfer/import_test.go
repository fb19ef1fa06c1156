package hometransfer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestOnlyForeignRecordsInsideACopiedRangeMayHaveBeenMissed(t *testing.T) {
	const eu, us = txn.Home(0), txn.Home(1)
	e := NewEndpoint(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), Random: rand.New(rand.NewPCG(1, 0))})
	mayHaveMissed := func(expiry txn.Time, homes ...txn.Home) bool {
		return e.MayHaveMissed(&txn.Header{ID: txn.ID{Origin: 1}, Expiry: expiry, Homes: txn.NewHomeSet(homes...)})
	}
	require.False(t, mayHaveMissed(150, us))

	e.noteSkipped(us, 150, []txn.Time{200, 300, 0})
	e.noteDiscarded(&txn.Header{ID: txn.ID{Origin: 2}, Expiry: 100})
	e.noteDiscarded(&txn.Header{ID: txn.ID{Origin: 4}, Expiry: 50})
	for expiry, expected := range map[txn.Time]bool{50: false, 99: false, 100: true, 200: true, 201: false} {
		require.Equal(t, expected, mayHaveMissed(expiry, us), "expiry %d", expiry)
	}
	require.False(t, mayHaveMissed(150, eu, us))
}

// A gateway of us has submitted the records. eu has copied home world twice, and discarded a pending record the first time.
func TestWorldRecordsOutsideTheCopiedRangesKeepTheirStatus(t *testing.T) {
	const second = txn.Time(1_000_000)
	config := Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1)}
	e, restored, world := NewEndpoint(config), NewEndpoint(config), config.Topology.GetWorld()
	newHeader := func(expiry txn.Time) *txn.Header {
		return &txn.Header{ID: txn.ID{Origin: 4}, Homes: txn.NewHomeSet(world), Expiry: expiry}
	}
	e.noteDiscarded(newHeader(98 * second))
	e.noteSkipped(world, 100*second, []txn.Time{0, 200 * second, 0})
	e.noteSkipped(world, 300*second, []txn.Time{500 * second, 400 * second, 0})
	var w codec.Writer
	e.encodeMissed(&w)
	r := codec.NewReader(w)
	restored.restoreMissed(&r, 3)
	require.NoError(t, r.Finish())
	for seconds, expected := range map[txn.Time]bool{97: false, 98: true, 200: true, 201: false, 299: false, 300: true, 400: true, 401: false} {
		require.Equal(t, expected, restored.MayHaveMissed(newHeader(seconds*second)), "expiry at %d s", seconds)
	}
}

package hometransfer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Each region has stopped at a gap in the other's log, whose excerpt has a pending transaction with home world.
func TestTwoRegionsDoNotDetachWorldToCopyItFromEachOther(t *testing.T) {
	for _, region := range []txn.Home{eu, us} {
		c, other, isPending := newTestCoordinator(t, region, slog.DiscardHandler), 1-region, true
		gapTime := c.now.Add(-time.Minute)
		fillSurvey := func(responder txn.Home, reply *survey) {
			awaited := &reply.homes[1-responder]
			awaited.gapTime = gapTime
			if isPending {
				awaited.pendingLinks = txn.NewHomeSet(1-responder, world)
			}
		}
		c.advance(priorityDelay-time.Second, fillSurvey)
		require.Nil(t, c.coordinator.round)
		c.advance(2*time.Second, fillSurvey)
		if region == eu {
			require.Equal(t, txn.NewHomeSet(other, world), c.coordinator.round.homes)
			continue
		}
		require.Nil(t, c.coordinator.round)
		isPending = false
		c.advance(time.Second, fillSurvey)
		require.Equal(t, txn.NewHomeSet(other), c.coordinator.round.homes)
	}
}

func TestWorldIsNotDetachedWhileATransactionOfTheOwnHomeAwaitsItsReplay(t *testing.T) {
	c, ownLinks := newTestCoordinator(t, us, slog.DiscardHandler), txn.NewHomeSet(us, world)
	gapTime := c.now.Add(-time.Minute)
	fillSurvey := func(responder txn.Home, reply *survey) {
		if responder == us {
			reply.homes[eu].gapTime, reply.homes[eu].pendingLinks, reply.homes[us].pendingLinks = gapTime, txn.NewHomeSet(eu, world), ownLinks
		}
	}
	c.advance(2*startDelay, fillSurvey)
	require.Nil(t, c.coordinator.round)
	ownLinks = 0
	c.advance(time.Second, fillSurvey)
	require.Equal(t, txn.NewHomeSet(eu, world), c.coordinator.round.homes)
}

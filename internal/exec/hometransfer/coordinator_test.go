package hometransfer

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const eu, us, world = txn.Home(0), txn.Home(1), txn.Home(2)

const initialNodeCount = 2 * placement.ZonesPerRegion

// testCoordinator is the coordinator of one of two regions, which has stopped at a gap in the other's log.
type testCoordinator struct {
	*Endpoint
	t   *testing.T
	now txn.Time
}

func newTestCoordinator(t *testing.T, region txn.Home, handler slog.Handler) *testCoordinator {
	topology := placement.NewUniformTopology([]string{"eu", "us"}, 1, 1)
	c := &testCoordinator{t: t, now: 1_700_000_000_000_000, Endpoint: NewEndpoint(Config{
		Self: topology.ListRegionNodes(region)[0], Topology: topology, Send: func(message.Message) {},
		Random: rand.New(rand.NewPCG(1, 0)), Logger: slog.New(handler),
	})}
	require.False(t, c.TryCrossGap(1-region, txn.Seal{Time: c.now}))
	return c
}

// advance answers every survey with current frontiers, and with what fillSurvey sets for the responder's region.
func (c *testCoordinator) advance(duration time.Duration, fillSurvey func(responder txn.Home, reply *survey)) {
	for end := c.now.Add(duration); c.now < end; c.now = c.now.Add(surveyInterval) {
		c.Tick(c.now, true)
		for node := range txn.NodeID(initialNodeCount) {
			reply := &survey{requestedAt: c.now}
			for range c.homeCount {
				reply.homes = append(reply.homes, homeSurvey{frontier: txn.Seal{Time: c.now}, links: newLinks(c.homeCount)})
			}
			fillSurvey(c.Topology.GetLocation(node+1).Region, reply)
			require.NoError(c.t, c.Step(c.now, message.Message{From: node + 1, Kind: message.HomeSurveyReply, Public: reply.encode()}))
		}
	}
}

// Region eu has stopped at a gap in the log of us, and has a pending transaction with us.
func TestCopyBehindAPendingTransactionIsReportedAsBlocked(t *testing.T) {
	var output bytes.Buffer
	e := newTestCoordinator(t, eu, slog.NewTextHandler(&output, nil))
	advance := func(duration time.Duration, pendingLinks txn.HomeSet) {
		e.advance(duration, func(responder txn.Home, reply *survey) {
			if responder == eu {
				reply.homes[us].pendingLinks = pendingLinks
			}
		})
	}
	advance(blockedTimeout/2, txn.NewHomeSet(eu, us))
	require.False(t, e.IsBlocked())
	require.NotContains(t, output.String(), "level=ERROR")
	advance(blockedTimeout+warningInterval, txn.NewHomeSet(eu, us))
	require.True(t, e.IsBlocked())
	require.Contains(t, output.String(), "blocked by a pending transaction")
	advance(time.Second, 0)
	require.False(t, e.IsBlocked())
	require.Contains(t, output.String(), "copying the rows of homes")
}

// Only the initial nodes answer surveys.
func TestCopyAwaitsNoAddedSetWithoutBuckets(t *testing.T) {
	for _, hasBuckets := range []bool{false, true} {
		var output bytes.Buffer
		e := newTestCoordinator(t, eu, slog.NewTextHandler(&output, nil))
		e.Topology.SetZoneSize(eu, 2)
		maps := placement.NewBucketMaps(e.Topology)
		if hasBuckets {
			maps = maps.ApplyStep(e.Self, 1, placement.MapStep{Phase: placement.Copying, Target: placement.NewModuloOwners(2)})
		}
		e.GetBucketMaps = func() *placement.BucketMaps { return maps }
		e.advance(claimLifetime, func(txn.Home, *survey) {})
		require.NotContains(t, output.String(), "copying the rows of homes")
		e.advance(claimLifetime, func(txn.Home, *survey) {})
		require.Equal(t, !hasBuckets, bytes.Contains(output.Bytes(), []byte("copying the rows of homes")))
	}
}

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

// Region eu has stopped at a gap in the log of us, and has a pending transaction with us.
func TestCopyBehindAPendingTransactionIsReportedAsBlocked(t *testing.T) {
	const eu, us = txn.Home(0), txn.Home(1)
	var output bytes.Buffer
	e := NewEndpoint(Config{
		Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), Send: func(message.Message) {},
		Random: rand.New(rand.NewPCG(1, 0)), Logger: slog.New(slog.NewTextHandler(&output, nil)),
	})
	now := txn.Time(1_700_000_000_000_000)
	require.False(t, e.TryCrossGap(us, txn.Seal{Time: now}))
	advance := func(duration time.Duration, pendingLinks txn.HomeSet) {
		for end := now.Add(duration); now < end; now = now.Add(surveyInterval) {
			e.Tick(now, true)
			for node := range txn.NodeID(e.Topology.GetNodeCount()) {
				reply := &survey{requestedAt: now}
				for range e.homeCount {
					reply.homes = append(reply.homes, homeSurvey{frontier: txn.Seal{Time: now}, links: newLinks(e.homeCount)})
				}
				if e.Topology.GetLocation(node+1).Region == eu {
					reply.homes[us].pendingLinks = pendingLinks
				}
				require.NoError(t, e.Step(now, message.Message{From: node + 1, Kind: message.HomeSurveyReply, Public: reply.encode()}))
			}
		}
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

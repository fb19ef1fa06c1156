package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// newLateEraExecutor returns a node of region 0, at which era 1 has just arrived late from a leader in region 2.
func newLateEraExecutor(t *testing.T) *Executor {
	config := newTestConfig(func(message.Message) {})
	config.Topology = placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, 1)
	x, err := New(testStartTime, config)
	require.NoError(t, err)
	for home, leader := range map[txn.Home]txn.NodeID{0: 1, 1: 4, 2: 7, config.Topology.GetWorld(): 7, txn.Global: 7} {
		x.followers.byHome[home][0].leader = leader
	}
	x.logs.lateEra.wasOnTime = true
	appendLateEra(t, x, testStartTime, 1)
	return x
}

func appendLateEra(t *testing.T, x *Executor, now txn.Time, era txn.Era) {
	batch := &txn.Batch{Sequence: uint64(era), Seal: txn.Seal{Era: era, Time: now.Add(-time.Second)}}
	_, err := x.history.Append(batch, x.config.Evaluate, x.config.Self)
	require.NoError(t, err)
	x.logs.lateEra.observeEra(now, batch.Seal, true)
	x.publishHistory()
}

// reserveEra returns the era of a record of homes that is submitted at now.
func reserveEra(x *Executor, now txn.Time, homes ...txn.Home) txn.Era {
	x.logs.tryEndPostponement(now)
	x.publishStatus()
	return x.published.Load().reserveSeal(now, txn.NewHomeSet(homes...), txn.Position{}).Era
}

func TestEachLateEraOfASeriesGetsTheWholeDelay(t *testing.T) {
	x, now := newLateEraExecutor(t), testStartTime.Add(lateEraDelay+lateEraSkew/2)
	appendLateEra(t, x, now, 2)
	require.EqualValues(t, 1, reserveEra(x, now, 0, 1))
	require.Equal(t, []txn.Seal{{Era: 2, Time: now.Add(lateEraDelay + lateEraSkew)}}, x.logs.lateEra.postponeStarts(x.history.ListStarts(now)))

	x.followers.byHome[1][0].seal.Era = 1
	require.EqualValues(t, 1, reserveEra(x, now.Add(lateEraDelay/2), 0, 1))
	require.EqualValues(t, 2, reserveEra(x, now.Add(lateEraDelay), 0, 1))
}

func TestHomesOfTheSlowLeadersRegionEndNoPostponement(t *testing.T) {
	x := newLateEraExecutor(t)
	x.followers.byHome[2][0].seal.Era, x.followers.byHome[x.config.Topology.GetWorld()][0].seal.Era = 1, 1
	require.EqualValues(t, 0, reserveEra(x, testStartTime, 0, 1))
	require.EqualValues(t, 1, reserveEra(x, testStartTime, 0, 2), "home 2 would drop a record of era 0")

	x.followers.byHome[1][0].seal.Era = 1
	require.EqualValues(t, 1, reserveEra(x, testStartTime, 0))
}

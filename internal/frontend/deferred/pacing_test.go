package deferred

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/takeover"
	"github.com/domicile-db/domicile/internal/sql"
)

// stalledGateway has calls that compute for 10 ms, and whose commits wait until isHealed is closed.
type stalledGateway struct {
	*fakeGateway
	isHealed       chan struct{}
	submittedCount atomic.Int64
}

type stalledSession struct {
	*fakeSession
	stalled        *stalledGateway
	checkInterrupt func() error
}

func (g *stalledGateway) OpenSession(_ *sql.DeferredCall, _ txn.Position, _ time.Duration, checkInterrupt func() error) Session {
	return &stalledSession{&fakeSession{gateway: g.fakeGateway}, g, checkInterrupt}
}

func (*stalledSession) CheckDeadline() error { return nil }

func (s *stalledSession) FindHomes() (_ txn.HomeSet, err error) {
	for i := 0; i < 10 && err == nil; i++ {
		time.Sleep(time.Millisecond)
		err = s.checkInterrupt()
	}
	return 0, err
}

func (s *stalledSession) CommitTransaction() error {
	s.stalled.submittedCount.Add(1)
	<-s.stalled.isHealed
	return s.fakeSession.CommitTransaction()
}

func TestExpensiveCallHoldsNoTurnWhileItCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 12
		g := &stalledGateway{fakeGateway: &fakeGateway{failures: map[string]error{}, isCompleted: map[string]bool{}}, isHealed: make(chan struct{})}
		defer close(g.isHealed)
		var node sync.WaitGroup
		steps := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "steps"}, []string{"outcome"})
		node.Go(func() {
			RunQueues(t.Context(), Config{Gateway: g, Homes: txn.NewHomeSet(0), Steps: steps, WaitForTick: waitForFakeTick})
		})
		t.Cleanup(node.Wait)
		g.deferCalls(callCount, nil)
		time.Sleep(4 * takeover.Delay)
		require.EqualValues(t, callCount, g.submittedCount.Load())
	})
}

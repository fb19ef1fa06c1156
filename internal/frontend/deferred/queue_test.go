package deferred

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// fakeGateway has one queue. An attempt takes 1 ms, and fails with the entry's element of failures.
type fakeGateway struct {
	Gateway
	mutex        sync.Mutex
	entries      []Entry
	failures     map[string]error
	isCompleted  map[string]bool
	attemptCount int
	outliers     []txn.NodeID
}

func (g *fakeGateway) IsCaughtUp() bool            { return true }
func (g *fakeGateway) IsHomeCurrent(txn.Home) bool { return true }
func (g *fakeGateway) IsRestoring() bool           { return false }
func (g *fakeGateway) GetFrontierTime() txn.Time   { return txn.Time(time.Now().UnixMicro()) }

func (g *fakeGateway) SuspectNode(txn.NodeID)         {}
func (g *fakeGateway) ListOutliers() []txn.NodeID     { return g.outliers }
func (g *fakeGateway) GetReplica(zone int) txn.NodeID { return txn.NodeID(zone + 1) }

func (g *fakeGateway) ScanOwnBuckets(_ context.Context, _ txn.Span, visit func([]Entry) error) error {
	return visit(g.listPendingEntries())
}

func (g *fakeGateway) OpenSession(*sql.DeferredCall, txn.Position, time.Duration, func() error) Session {
	return &fakeSession{gateway: g}
}

func (g *fakeGateway) listPendingEntries() []Entry {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(g.entries), func(entry Entry) bool { return g.isCompleted[string(entry.Key)] })
}

func (g *fakeGateway) deferCalls(callCount int, failure error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for range callCount {
		key := txn.NewKey(0, 1).AppendInt(int64(len(g.entries)))
		g.entries, g.failures[string(key)] = append(g.entries, Entry{Key: key, Position: txn.Position{Time: g.GetFrontierTime()}}), failure
	}
}

// unblockCalls returns the number of attempts so far.
func (g *fakeGateway) unblockCalls() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	clear(g.failures)
	return g.attemptCount
}

type fakeSession struct {
	Session
	gateway *fakeGateway
	key     string
}

func (s *fakeSession) IsEntryAvailable(txn.Key) bool   { return true }
func (s *fakeSession) FindHomes() (txn.HomeSet, error) { return 0, nil }
func (s *fakeSession) ReleaseLocks()                   {}
func (s *fakeSession) RestartTimeout()                 {}
func (s *fakeSession) JoinMemoryBudget()               {}
func (s *fakeSession) ReleaseMemory(error) bool        { return false }

func (s *fakeSession) PrepareTransaction(_ *sql.DeferredCall, key txn.Key) error {
	s.key = string(key)
	return nil
}

func (s *fakeSession) CommitTransaction() error {
	time.Sleep(time.Millisecond)
	g := s.gateway
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.attemptCount++
	g.isCompleted[s.key] = g.failures[s.key] == nil
	return g.failures[s.key]
}

func waitForFakeTick(ctx context.Context, interval time.Duration) bool {
	time.Sleep(interval)
	return ctx.Err() == nil
}

func TestBlockedCallsDelayNoNewCall(t *testing.T) {
	const blockedCount = 6000
	for _, code := range []sqlerr.Code{sqlerr.LockNotAvailable, sqlerr.HomeUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			g := &fakeGateway{failures: map[string]error{}, isCompleted: map[string]bool{}}
			steps := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "steps"}, []string{"outcome"})
			for zone := range 3 {
				var node sync.WaitGroup
				config := Config{Gateway: g, Zone: zone, Homes: txn.NewHomeSet(0), Steps: steps, WaitForTick: waitForFakeTick}
				node.Go(func() { RunQueues(t.Context(), config) })
				t.Cleanup(node.Wait)
			}
			g.deferCalls(blockedCount, sqlerr.New(code, "blocked"))
			const secondCount = 30
			for second := range secondCount {
				g.deferCalls(10, nil)
				time.Sleep(time.Second)
				require.Equal(t, blockedCount, len(g.listPendingEntries()), "new calls wait behind %s in second %d", code, second)
			}
			require.LessOrEqual(t, g.unblockCalls(), 3*(blockedCount+(secondCount+1)*(maxRunningCallCount+10)), "the retries are not paced")
			time.Sleep(3 * time.Second)
			require.Zero(t, len(g.listPendingEntries()))
		})
	}
}

// Zone 0 completes only the oldest call of its share, once a second, and so never stalls.
func TestOneZoneTakesOverTheShareOfASlowNode(t *testing.T) {
	for _, outliers := range [][]txn.NodeID{nil, {1}} {
		synctest.Test(t, func(t *testing.T) {
			g := &fakeGateway{failures: map[string]error{}, isCompleted: map[string]bool{}, outliers: outliers}
			steps := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "steps"}, []string{"outcome"})
			for _, zone := range []int{1, 2} {
				var node sync.WaitGroup
				config := Config{Gateway: g, Zone: zone, Homes: txn.NewHomeSet(0), Steps: steps, WaitForTick: waitForFakeTick}
				node.Go(func() { RunQueues(t.Context(), config) })
				t.Cleanup(node.Wait)
			}
			const callCount = 300
			g.deferCalls(callCount, nil)
			for range 5 {
				time.Sleep(time.Second)
				if pending := g.listPendingEntries(); len(pending) > 0 {
					require.NoError(t, (&fakeSession{gateway: g, key: string(pending[0].Key)}).CommitTransaction())
				}
			}
			pendingCount := len(g.listPendingEntries())
			require.Equal(t, outliers != nil, pendingCount == 0, "%d calls are pending with outliers %v", pendingCount, outliers)
			require.Equal(t, callCount-pendingCount, g.unblockCalls(), "a call ran twice")
		})
	}
}

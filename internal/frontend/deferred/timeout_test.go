package deferred

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// timeoutGateway is its own session, whose homes are reachable. An attempt polls at pollInterval, and needs runTime, which includes
// sleepTime.
type timeoutGateway struct {
	Gateway
	fakeSession
	pollInterval, runTime, sleepTime, timeout time.Duration
	checkInterrupt                            func() error
}

func (g *timeoutGateway) OpenSession(_ *sql.DeferredCall, _ txn.Position, timeout time.Duration, checkInterrupt func() error) Session {
	g.timeout, g.checkInterrupt = timeout, checkInterrupt
	return g
}

func (g *timeoutGateway) WriteInternal(sql.InternalCall) error { return nil }
func (g *timeoutGateway) AwaitHomes(txn.HomeSet) error         { return nil }
func (g *timeoutGateway) GetFunctionTime() time.Duration       { return min(g.sleepTime, g.timeout) }
func (g *timeoutGateway) GetRequestedSleepTime() time.Duration { return g.sleepTime }
func (g *timeoutGateway) CheckDeadline() error                 { return nil }

func (g *timeoutGateway) CommitTransaction() error {
	for start := time.Now(); g.checkInterrupt() == nil && time.Since(start) < min(g.timeout, g.runTime); {
		time.Sleep(g.pollInterval)
	}
	if g.runTime < g.timeout {
		return nil
	}
	return sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to statement timeout")
}

func TestOnlyLongSleepsMakeATimeoutFinal(t *testing.T) {
	for name, test := range map[string]struct {
		gateway      *timeoutGateway
		retryCount   int
		expectedStep callStep
	}{
		"slow machine": {&timeoutGateway{pollInterval: 10 * time.Millisecond, runTime: 200 * time.Second}, 3, stepCompleted},
		"short sleep":  {&timeoutGateway{pollInterval: 10 * time.Millisecond, runTime: 200 * time.Second, sleepTime: 9 * time.Second}, 3, stepCompleted},
		"long sleep":   {&timeoutGateway{pollInterval: 5 * time.Second, runTime: time.Hour, sleepTime: time.Hour}, maxTimeoutCount - 1, stepFailed},
		"waiting":      {&timeoutGateway{pollInterval: 5 * time.Second, runTime: 15 * time.Second}, 10, stepRetried},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := &callQueue{homeCalls: &homeCalls{config: &Config{Gateway: test.gateway}, pacer: newCallPacer()}}
			for range test.retryCount {
				require.Equal(t, stepRetried, q.advanceCall(t.Context(), Entry{}), name)
			}
			require.Equal(t, test.expectedStep, q.advanceCall(t.Context(), Entry{}), name)
		})
	}
}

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

// timeoutGateway is its own session, whose homes are reachable. An attempt polls at pollInterval, and times out after 10 s.
type timeoutGateway struct {
	Gateway
	fakeSession
	pollInterval   time.Duration
	checkInterrupt func() error
}

func (g *timeoutGateway) OpenSession(_ string, _ txn.Position, checkInterrupt func() error) Session {
	g.checkInterrupt = checkInterrupt
	return g
}

func (g *timeoutGateway) WriteInternal(sql.InternalCall) error { return nil }
func (g *timeoutGateway) AwaitHomes(txn.HomeSet) error         { return nil }
func (g *timeoutGateway) GetFunctionTime() time.Duration       { return 0 }
func (g *timeoutGateway) CheckDeadline() error                 { return nil }

func (g *timeoutGateway) CommitTransaction() error {
	for start := time.Now(); g.checkInterrupt() == nil && time.Since(start) < 10*time.Second; {
		time.Sleep(g.pollInterval)
	}
	return sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to statement timeout")
}

func TestOnlyTimeoutsOfARunningCallMakeItFail(t *testing.T) {
	for pollInterval, expected := range map[time.Duration]callStep{10 * time.Millisecond: stepFailed, 5 * time.Second: stepRetried} {
		synctest.Test(t, func(t *testing.T) {
			q := &callQueue{homeCalls: &homeCalls{config: &Config{Gateway: &timeoutGateway{pollInterval: pollInterval}}, pacer: newCallPacer()}}
			for range maxTimeoutCount - 1 {
				require.Equal(t, stepRetried, q.advanceCall(t.Context(), Entry{}))
			}
			require.Equal(t, expected, q.advanceCall(t.Context(), Entry{}), pollInterval)
		})
	}
}

package schemachange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// silentGateway hears no log from silenceStart until silenceEnd.
type silentGateway struct {
	Gateway
	silenceStart, silenceEnd time.Time
}

func (g silentGateway) IsHomeCurrent(txn.Home) bool {
	return time.Now().Before(g.silenceStart) || time.Now().After(g.silenceEnd)
}

// waitingSession sees a stage until stageEnd.
type waitingSession struct {
	Session
	stageEnd time.Time
}

func (waitingSession) ObservePosition(txn.Position)     {}
func (waitingSession) CheckLockTimeout(time.Time) error { return nil }

func (waitingSession) PausePolling() error {
	time.Sleep(10 * time.Millisecond)
	return nil
}

func (s waitingSession) LoadNewestCatalog() (txn.Era, *catalog.Catalog, error) {
	if time.Now().After(s.stageEnd) {
		return 2, &catalog.Catalog{}, nil
	}
	return 1, &catalog.Catalog{Stage: &catalog.Stage{}}, nil
}

func TestOnlyALongSilenceEndsTheWaitForAStage(t *testing.T) {
	for silence, isRefused := range map[time.Duration]bool{time.Second: false, 2 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now().Add(3 * time.Second)
			c := &Coordinator{
				Gateway: silentGateway{silenceStart: start, silenceEnd: start.Add(silence)}, UnavailableAfter: 1500 * time.Millisecond,
				Topology: placement.NewUniformTopology([]string{"eu"}, 1, 1),
			}
			err := c.AwaitStageEnd(waitingSession{stageEnd: start.Add(5 * time.Second)})
			require.Equal(t, isRefused, sqlerr.HasCode(err, sqlerr.LockNotAvailable), "silence of %v: %v", silence, err)
		})
	}
}

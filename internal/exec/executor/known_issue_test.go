package executor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/test/knownissues"
)

func TestKnownIssueF085(t *testing.T) {
	x, runTicks := newExecutorBehindGlobalLog(t)
	runTicks(12*globalReplayTimeout, 0)
	var violation string
	if byteCount, maxBytes := x.history.MeasureSupersededBytes(), getMaxEraBytes(x.shards); byteCount > 2*maxBytes {
		violation = fmt.Sprintf("the history has %d MiB with a bound of %d MiB", byteCount>>20, maxBytes>>20)
	}
	knownissues.RequireViolation(t, "F085", violation, `^the history has \d+ MiB`)
}

func TestKnownIssueF923(t *testing.T) {
	z := newZoneWithValues(t)
	z.leaveInDoubt(buildScanFootprint(liveRelation, 5))
	z.dropRelation(personalRelation)
	z.advanceWithCheckpoints(2 * snapshotTimeout)
	var violation string
	if ids := z.listIDsWithValues(z.initial, personalRelation); ids != nil {
		violation = fmt.Sprintf("the node stores the values of rows %v of the dropped table", ids)
	}
	knownissues.RequireViolation(t, "F923", violation, `^the node stores the values of rows \[5\]`)
}

func TestKnownIssueF733(t *testing.T) {
	z, movedIDs := newCopiedZone(t)
	z.enterPhase(placement.Switched)
	z.advanceWithCheckpoints(2 * time.Second)
	z.enterPhase(placement.Deleting)
	z.writeCheckpoint(z.added)
	restarted, err := New(z.seal.Time, z.added.config)
	require.NoError(t, err)
	markReady(restarted)
	z.added = restarted
	var violation string
	if rowCount := z.advanceUntilPurged(z.eraseRows(movedIDs[0]), movedIDs[:1]); rowCount > scannedRowCount/4 {
		violation = fmt.Sprintf("the purge of one row waited for the deletion of %d", rowCount)
	}
	knownissues.RequireViolation(t, "F733", violation, `^the purge of one row waited`)
}

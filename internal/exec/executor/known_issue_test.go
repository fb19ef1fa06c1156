package executor

import (
	"fmt"
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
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
	z := newDroppingZone(t)
	z.advanceWithCheckpoints(time.Second)
	z.leaveReaderInDoubt(txn.NewKey(0, personalRelation).AppendInt(5))
	z.dropRelation(personalRelation)
	z.advanceWithCheckpoints(2 * snapshotTimeout)
	var violation string
	if rowCount := z.countStoredRows(z.initial, personalRelation); rowCount > 0 {
		violation = fmt.Sprintf("the node stores %d row of the dropped table", rowCount)
	}
	knownissues.RequireViolation(t, "F923", violation, `^the node stores 1 row`)
}

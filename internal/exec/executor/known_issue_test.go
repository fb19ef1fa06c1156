package executor

import (
	"fmt"
	"testing"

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

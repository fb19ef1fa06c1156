package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestOldDiskKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	requirePromisesUnderFault(t, "old-disk")
}

func TestRebootKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	requirePromisesUnderFault(t, "reboot")
}

// requirePromisesUnderFault runs the check with one fault of the given kind.
func requirePromisesUnderFault(t *testing.T, kind string) {
	require.Contains(t, fault.ListKinds(), kind)
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, Capture: true, CheckpointInterval: 2 * time.Second, PurgeDeadline: time.Minute}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	report, err := Run(t.Context(), cluster.Cluster, Options{Seed: 1, Duration: time.Millisecond, Faults: []string{kind}, Log: t.Output(), sharesProcessors: true})
	require.NoError(t, err)
	report.Print(t.Output())
	require.Empty(t, report.ListViolated())
	require.Positive(t, report[verify.Saved].CheckCount)
}

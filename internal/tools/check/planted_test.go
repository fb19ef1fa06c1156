package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// A gateway that never receives a session's token behaves as one that ignores it. The delay keeps each
// region's copy of the other's log behind the sessions that move between them.
func TestIgnoredSessionTokenIsCaught(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}, RTT: devcluster.RTTZalenta, Capture: true}})
	report, err := Run(t.Context(), cluster.Cluster, Options{Seed: 1, Duration: 8 * time.Second, Log: t.Output(), dropsSessionTokens: true})
	require.NoError(t, err)
	report.Print(t.Output())
	require.Contains(t, report.ListViolated(), verify.Sessions)
}

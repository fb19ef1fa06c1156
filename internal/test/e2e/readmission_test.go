package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The delay lets br learn of its removal, and keeps it too far behind for a readmission.
func TestRegionOutsideTheViewSaysThatItAwaitsReadmission(t *testing.T) {
	t.Parallel()
	const write, reason = "DELETE FROM events WHERE home IN ('eu', 'br') AND id = 1", `home "br" was unreachable from the other regions`
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	eu, br := connect(t, cluster, "eu-a"), connect(t, cluster, "br-a")
	eu.query("CREATE TABLE events (home region, id bigint, PRIMARY KEY (home, id))")
	applyFault(t, cluster.Pause, "br")
	require.NoError(t, cluster.Delay(t.Context(), "br", 2500*time.Millisecond))
	eu.waitForRefusal(reason, write)
	applyFault(t, cluster.Resume, "br")
	br.waitForRefusal(reason, write)
}

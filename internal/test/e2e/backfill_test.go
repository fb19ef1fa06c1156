package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Only eu-a has the values. eu-b and eu-c cache the rows without them, copy them, and then outlive eu-a.
func TestPersonalValuesOfOneZoneAreCopiedToTheOthers(t *testing.T) {
	t.Parallel()
	for name, isRebuilt := range map[string]bool{"after an upgrade": false, "after a rebuild": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
				Regions: []string{"eu", "us"}, CheckpointInterval: time.Second, LogRetention: 5 * time.Second, Capture: true,
			}})
			hasValue := func(zone, directory, value string) bool {
				return len(listFilesWith(t, filepath.Join(cluster.GetNode(zone).DataDirectory, directory), value)) > 0
			}
			waitUntilOnlyCheckpointed := func(values ...string) {
				for _, zone := range euZones {
					for _, value := range values {
						waitUntil(t, zone+" has "+value+" only in its checkpoint", func() bool { return hasValue(zone, "personal", value) && !hasValue(zone, "personal-log", value) })
					}
				}
			}
			c := connect(t, cluster, "eu-a")
			c.query("CREATE TABLE riders (home region, id bigint, name personal.text, state text, PRIMARY KEY (home, id))")
			c.query("INSERT INTO riders VALUES ('eu', 1, 'canary-emptied'), ('eu', 2, 'canary-omitted'), ('eu', 3, 'canary-marked')")
			waitUntilOnlyCheckpointed("canary")
			applyFault(t, cluster.Kill, "eu")
			for _, zone := range euZones {
				emptyStoredValues(t, cluster.GetNode(zone), true, func(value []byte) bool { return zone != "eu-a" && bytes.Contains(value, []byte("canary")) })
				if isRebuilt {
					require.NoError(t, os.RemoveAll(filepath.Join(cluster.GetNode(zone).DataDirectory, "rows")))
				}
			}
			if isRebuilt {
				applyFault(t, cluster.Start, "eu")
				recoverOnceReady(t, cluster, "takes all rows from region us")
			} else {
				applyFault(t, cluster.Start, "eu-b")
				applyFault(t, cluster.Start, "eu-c")
				waitUntilHealthy(t, cluster.GetNode("eu-b"))
				connect(t, cluster, "eu-b").requireRows("1;2;3", "UPDATE riders SET state = 'idle' WHERE home = 'eu' RETURNING id")
				require.NoError(t, cluster.Up(newProgressContext(t)))
			}
			waitUntilOnlyCheckpointed("canary-emptied", "canary-omitted", "canary-marked")

			applyFault(t, cluster.Wipe, "eu-a")
			for _, zone := range euZones[1:] {
				connect(t, cluster, zone).requireRows("canary-emptied;canary-omitted;canary-marked", "SELECT name FROM riders WHERE home = 'eu' ORDER BY id")
			}
			connect(t, cluster, "eu-b").query("CALL domicile.erase('riders', 'eu', 3)")
			for _, zone := range euZones[1:] {
				waitUntil(t, zone+" has purged the erased value", func() bool { return !hasValue(zone, "personal", "canary-marked") })
			}
		})
	}
}

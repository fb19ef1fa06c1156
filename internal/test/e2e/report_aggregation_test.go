package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// Node eu-a-1 aggregates the reports of its zone, and is the only one that the purge may wait for while it is cut off.
func TestPurgeOfALargeRegionWaitsForExactlyItsSilentAggregator(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 4})
	session := connect(t, c.Cluster, "eu-b-3")
	session.query("CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	session.query("INSERT INTO riders VALUES ('eu', 1, 'name')")
	require.NoError(t, c.Cut(t.Context(), "eu-a-1", ""))
	waitUntil(t, "the other zones lead the logs", func() bool {
		_, err := session.tryQuery("CALL domicile.erase('riders', 'eu', 1)")
		return err == nil
	})
	waitUntil(t, "the other nodes have reported their purge", func() bool {
		return session.query("SELECT DISTINCT pending_nodes, purged_at FROM domicile.erasures") == "eu-a-1|NULL"
	})
	require.NoError(t, c.Heal(t.Context()))
	waitUntil(t, "the erasure is purged", func() bool {
		return session.query("SELECT bool_and(purged_at IS NOT NULL) FROM domicile.erasures") == "t"
	})
}

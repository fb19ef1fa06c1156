package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Each update supersedes 4 MB, and the bound is 64 MiB.
func TestHistoryOfGlobalTablesIsBoundedDuringACut(t *testing.T) {
	t.Parallel()
	const update, maxUpdateCount = "UPDATE global.settings SET version = version + 1", 25
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{MemoryMiB: 512, RTT: devcluster.RTTNone}})
	session := connect(t, cluster, "eu-a")
	session.query("CREATE TABLE global.settings (id int PRIMARY KEY, version int, document text); CREATE TABLE notes (id serial PRIMARY KEY)")
	session.query("INSERT INTO global.settings VALUES (1, 0, repeat('x', 4000000))")
	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	updateCount := 0
	waitUntil(t, "global writes are refused", func() bool {
		_, err := session.tryQuery(update)
		if err == nil {
			updateCount++
		}
		require.Less(t, updateCount, maxUpdateCount)
		return getCode(err) == "53200"
	})
	session.query("INSERT INTO notes DEFAULT VALUES")
	session.query("CREATE ROLE readers; GRANT SELECT ON notes TO readers")
	session.query("REVOKE SELECT ON notes FROM readers")

	require.NoError(t, cluster.Heal(t.Context()))
	waitUntil(t, "more global writes have committed than fit in the bound", func() bool {
		if _, err := session.tryQuery(update); err == nil {
			updateCount++
		}
		return updateCount == 2*maxUpdateCount
	})
}

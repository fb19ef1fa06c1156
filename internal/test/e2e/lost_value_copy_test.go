package e2e

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// Cards 1 to 3 each have their token in one zone, so the test does not depend on the zone that serves a copy or a backup.
func TestCopiesAndBackupsTakeLostPersonalValuesFromAnotherZone(t *testing.T) {
	t.Parallel()
	const expectedTokens = "only-eu-a;only-eu-b;only-eu-c"
	const lostTokenError = `personal column "token" of table "cards" has lost its value in row (id)=(4)`
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, CheckpointInterval: 200 * time.Millisecond, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.writer.query(`CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE cards (home region, id bigint, person_id bigint, token personal.text, label personal.text, PRIMARY KEY (home, id),
			CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people)`)
	c.writer.query(`INSERT INTO people VALUES ('eu', 1, 'name'), ('eu', 2, 'only-eu-c');
		INSERT INTO cards VALUES ('eu', 1, 1, 'only-eu-a', NULL), ('eu', 2, 1, 'only-eu-b', NULL), ('eu', 3, 1, 'only-eu-c', NULL), ('eu', 4, 1, 'only-none', NULL),
			('eu', 5, 1, 'only-eu-c-omitted', 'label');
		INSERT INTO cards VALUES ('eu', 11, 1, 'only-eu-a'), ('eu', 12, 1, 'only-eu-b'), ('eu', 13, 1, 'only-eu-c'), ('eu', 14, 1, 'only-none-omitted'),
			('eu', 15, 1, 'only-eu-c-marked'), ('eu', 16, 1, 'only-none-marked')`)
	waitForCheckpoints(t, c.Cluster, 3)
	killAllNodes(t, c.Cluster)
	for _, zone := range euZones {
		emptyStoredValues(t, c.GetNode(zone), false, func(value []byte) bool {
			return bytes.Contains(value, []byte("only-")) && !bytes.Contains(value, []byte(zone))
		})
	}
	restartAllNodes(t, c.Cluster)

	t.Run("copy from another region", func(t *testing.T) {
		connect(t, c.Cluster, "us-a").query("UPDATE cards SET id = id + 10 WHERE home = 'eu' AND id IN (11, 12, 13)")
		connect(t, c.Cluster, "eu-a").requireRows(expectedTokens, "SELECT token FROM cards WHERE home = 'eu' AND id > 20 ORDER BY id")
		connect(t, c.Cluster, "us-a").query("UPDATE cards SET id = 24 WHERE home = 'eu' AND id = 14")
		_, err := connect(t, c.Cluster, "eu-a").queryAvailable("SELECT token FROM cards WHERE home = 'eu' AND id = 24")
		require.ErrorContains(t, err, "has lost its value in row (id)=(24)")
	})
	t.Run("marker of a recovered batch", func(t *testing.T) {
		client := connect(t, c.Cluster, "eu-a")
		client.requireRows("only-eu-c-marked", "SELECT token FROM cards WHERE home = 'eu' AND id = 15")
		client.requireRows("16", "SELECT id FROM cards WHERE home = 'eu' AND id IN (15, 16) AND domicile.resolve(domicile.ref(token)) IS NULL")
		client.requireRows("only-eu-c-marked", `UPDATE cards SET token = token || ''
			WHERE home = 'eu' AND id IN (15, 16) AND domicile.resolve(domicile.ref(token)) IS NOT NULL RETURNING token`)
	})
	connect(t, c.Cluster, "eu-a").query("DELETE FROM cards WHERE home = 'eu' AND id > 10")
	t.Run("computation of another column", func(t *testing.T) {
		client := connect(t, c.Cluster, "eu-a")
		client.query("UPDATE cards SET label = upper(label) WHERE home = 'eu' AND id = 5")
		client.query("UPDATE cards SET label = (SELECT name FROM people WHERE home = 'eu' AND id = 1) WHERE home = 'eu' AND id = 5")
		client.requireRows("only-eu-c-omitted", "SELECT token FROM cards WHERE home = 'eu' AND id = 5")
	})
	t.Run("RETURNING", func(t *testing.T) {
		client := connect(t, c.Cluster, "eu-a")
		client.requireRows(expectedTokens, "UPDATE cards SET label = NULL WHERE home = 'eu' AND id < 4 RETURNING token")
		client.requireRows("only-eu-c-omitted", "DELETE FROM cards WHERE home = 'eu' AND id = 5 RETURNING token")
	})
	t.Run("listing", func(t *testing.T) {
		const condition = "home = 'eu' AND token IS NOT NULL AND domicile.resolve(domicile.ref(token)) IS NULL"
		client := connect(t, c.Cluster, "eu-a")
		client.requireRows("4", "SELECT id FROM cards WHERE "+condition)
		client.requireRows("4", "UPDATE cards SET label = NULL WHERE "+condition+" RETURNING id")
	})
	t.Run("backup", func(t *testing.T) {
		output, err := c.tryCommand("backup", "--name", "refused")
		require.Error(t, err)
		require.Contains(t, output+err.Error(), lostTokenError)
		connect(t, c.Cluster, "eu-a").query("DELETE FROM cards WHERE home = 'eu' AND id > 3")
		_, err = c.tryCommand("backup", "--name", "complete")
		require.NoError(t, err)
	})
	t.Run("value of a stopped zone", func(t *testing.T) {
		_, err := c.Kill("eu-c")
		require.NoError(t, err)
		client := connect(t, c.Cluster, "eu-a")
		client.requireRows("only-eu-a", "SELECT token FROM cards WHERE home = 'eu' AND id = 1")
		// The second read follows the detection of the failure.
		for range 2 {
			_, err = client.tryQuery("SELECT name FROM people WHERE home = 'eu' AND id = 2")
			require.Equal(t, "55R01", getCode(err), err)
		}
	})
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "complete")
	connect(t, c.Cluster, "eu-a").requireRows(expectedTokens, "SELECT token FROM cards WHERE home = 'eu' ORDER BY id")
}

package e2e

import (
	"bytes"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// emptyStoredValues empties the selected personal values of the first region in the checkpoint of node, which is stopped.
// It removes those that contain "omitted" together with their entries, and stores txn.LostValue for those that contain "marked".
// The node scans its rows for missing values at its start only if isScanned is set.
func emptyStoredValues(t *testing.T, node devcluster.Node, isScanned bool, isSelected func(value []byte) bool) {
	replaceStoredValues(t, node, isScanned, func(value []byte) ([]byte, bool) {
		switch {
		case !isSelected(value):
			return value, true
		case bytes.Contains(value, []byte("marked")):
			return []byte(txn.LostValue), !bytes.Contains(value, []byte("omitted"))
		}
		return nil, !bytes.Contains(value, []byte("omitted"))
	})
}

// replaceStoredValues is emptyStoredValues with the result of replace for each value. It removes the entry unless isKept is set.
func replaceStoredValues(t *testing.T, node devcluster.Node, isScanned bool, replace func(value []byte) (replacement []byte, isKept bool)) {
	store, err := storage.Open(storage.Options{Directory: node.DataDirectory, Cipher: findCipher(t, node)})
	require.NoError(t, err)
	checkpoint := storage.Checkpoint{HasAllValues: !isScanned}
	checkpoint.State, checkpoint.PersonalState, err = store.LoadState()
	require.NoError(t, err)
	require.NoError(t, store.Scan(txn.Span{Start: txn.NewKey(0, 0), End: txn.NewKey(1, 0)}, false, true, func(stored storage.KeyVersion) bool {
		var values personal.Values
		for reference, value := range stored.Personal.All() {
			if replacement, isKept := replace(value); isKept {
				values = values.Append(reference, replacement)
			}
		}
		stored.Key, stored.Row, stored.Personal = bytes.Clone(stored.Key), bytes.Clone(stored.Row), values
		checkpoint.Rows = append(checkpoint.Rows, stored)
		return true
	}))
	// The store keeps the value of a reference that a row already has.
	deletions := storage.Checkpoint{State: checkpoint.State}
	for _, stored := range checkpoint.Rows {
		deletions.Rows = append(deletions.Rows, storage.KeyVersion{Key: stored.Key})
	}
	require.NoError(t, store.WriteCheckpoint(deletions))
	require.NoError(t, store.WriteCheckpoint(checkpoint))
	require.NoError(t, store.Close())
}

func TestLostPersonalValueComesFromAnotherZoneOrNamesItsRow(t *testing.T) {
	t.Parallel()
	const keyedHashLength = 32
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, CheckpointInterval: 200 * time.Millisecond}})
	c := connect(t, cluster, "eu-a")
	c.query("CREATE TABLE riders (id int PRIMARY KEY, name personal.text, phone personal.text CONSTRAINT phones UNIQUE)")
	c.query("INSERT INTO riders VALUES (1, 'kept in eu-c', '555-1'), (2, 'lost', '555-2')")
	waitForCheckpoints(t, cluster, 3)
	killAllNodes(t, cluster)
	for _, zone := range euZones {
		emptyStoredValues(t, cluster.GetNode(zone), false, func(value []byte) bool {
			return len(value) == keyedHashLength || bytes.Contains(value, []byte("lost")) || bytes.Contains(value, []byte("kept")) && zone != "eu-c"
		})
	}
	restartAllNodes(t, cluster)

	c = connect(t, cluster, "eu-a")
	c.requireRows("kept in eu-c", "SELECT name FROM riders WHERE id = 1")
	c.requireRows("KEPT IN EU-C", "UPDATE riders SET name = upper(name) WHERE id = 1 RETURNING name")
	for _, text := range []string{"SELECT name FROM riders", "UPDATE riders SET name = name || ''", "BEGIN; SELECT id FROM riders WHERE name > ''"} {
		_, err := c.queryAvailable(text)
		require.ErrorContains(t, err, `personal column "name" of table "riders" has lost its value in row (id)=(2) of home "eu" (SQLSTATE XX001)`, text)
	}
	c.requireRows("555-1;555-2", "ROLLBACK; BEGIN; SELECT phone FROM riders")
	c.query("ROLLBACK")
	_, err := c.queryAvailable("INSERT INTO riders VALUES (3, NULL, '555-3')")
	require.ErrorContains(t, err, `personal index "phones" has lost a value`)

	c.query("UPDATE riders SET name = 'new' WHERE id = 2")
	c.query("ALTER TABLE riders DROP CONSTRAINT phones")
	c.query("ALTER TABLE riders ADD UNIQUE (phone)")
	c.requireRows("new", "SELECT name FROM riders WHERE phone = '555-2'")
}

func TestHintOfLostIndexKeyRepairsTheIndex(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, CheckpointInterval: 200 * time.Millisecond}})
	c := connect(t, cluster, "eu-a")
	c.query("CREATE TABLE riders (id int PRIMARY KEY, phone personal.text CONSTRAINT phones UNIQUE)")
	c.query("INSERT INTO riders VALUES (1, '555-1'), (2, '555-2')")
	waitForCheckpoints(t, cluster, 3)
	killAllNodes(t, cluster)
	for _, zone := range euZones {
		replaceStoredValues(t, cluster.GetNode(zone), false, func([]byte) ([]byte, bool) { return []byte(txn.LostValue), true })
	}
	restartAllNodes(t, cluster)

	const overwrite = "UPDATE riders SET phone = '555-' || id"
	c = connect(t, cluster, "eu-a")
	_, err := c.queryAvailable(overwrite)
	var failure *pgconn.PgError
	require.ErrorAs(t, err, &failure)
	require.Contains(t, failure.Message, `a key of the personal index "phones" was lost`)
	require.Regexp(t, "^Drop the index.*overwrite.*create it again", failure.Hint)

	c.query("ALTER TABLE riders DROP CONSTRAINT phones")
	c.query(overwrite)
	c.query("ALTER TABLE riders ADD UNIQUE (phone)")
	c.requireCode("23505", "INSERT INTO riders VALUES (3, '555-2')")
}

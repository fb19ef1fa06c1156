package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// Each value that person 1, the current holder of key 3 or person 4 owns starts with "erased-".
func TestErasureReachesTheChangesThatPrecedeASubjectKey(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(`
		CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE cards (home region, id bigint, person_id bigint, label personal.text, PRIMARY KEY (home, id));
		CREATE TABLE payments (home region, card_id bigint, id bigint, shop personal.text,
			PRIMARY KEY (home, card_id, id), FOREIGN KEY (home, card_id) REFERENCES cards);
		CREATE TABLE devices (home region, id bigint, label personal.text, PRIMARY KEY (home, id));
		CREATE TABLE notes (home region, person_id bigint, body personal.text, PRIMARY KEY (home, person_id))`)
	c.writer.query("INSERT INTO people (home, id) SELECT 'eu', g FROM generate_series(1, 4) g; INSERT INTO cards VALUES ('eu', 1, 1, NULL), ('eu', 2, 2, NULL)")
	c.runCommand("backup", "--name", "main", "--continuous")
	erased, kept := []string{
		"erased-shop", "erased-deleted", "erased-first-owner", "erased-moved", "erased-unfilled", "erased-filled", "erased-note", "erased-current", "erased-truncated",
	}, []string{"kept-shop", "kept-card", "kept-second-owner", "kept-overwritten", "kept-device", "kept-note", "kept-former", "kept-reinserted"}
	c.writer.query(`
		INSERT INTO payments VALUES ('eu', 1, 1, 'erased-shop'), ('eu', 2, 1, 'kept-shop');
		INSERT INTO cards VALUES ('eu', 3, 1, 'erased-deleted'), ('eu', 4, 2, 'kept-card'), ('eu', 5, 1, 'erased-first-owner'), ('eu', 6, 2, 'kept-overwritten'),
			('eu', 7, 3, 'kept-former');
		INSERT INTO notes VALUES ('eu', 1, 'erased-note'), ('eu', 2, 'kept-note')`)
	restoredTime := c.writer.readCommitTime()
	for _, statement := range []string{
		"DELETE FROM cards WHERE id IN (3, 7); DELETE FROM people WHERE id = 3",
		"UPDATE cards SET person_id = 2, label = 'kept-second-owner' WHERE id = 5",
		"UPDATE cards SET label = 'erased-moved' WHERE id = 6",
		"UPDATE cards SET person_id = 1 WHERE id = 6",
		"INSERT INTO people (home, id) VALUES ('eu', 3)",
		"INSERT INTO cards VALUES ('eu', 7, 3, 'erased-current'), ('eu', 3, 2, 'kept-reinserted')",
		"INSERT INTO devices VALUES ('eu', 1, 'erased-unfilled')",
		"UPDATE devices SET label = 'erased-filled'",
		"ALTER TABLE devices ADD person_id bigint",
		"UPDATE devices SET person_id = 4",
		"INSERT INTO devices VALUES ('eu', 2, 'erased-truncated', 4)",
		"TRUNCATE devices",
		"INSERT INTO devices VALUES ('eu', 2, 'kept-device', 2)",
		"ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people",
		"ALTER TABLE notes ADD FOREIGN KEY (home, person_id) REFERENCES people",
	} {
		c.writer.query(statement)
	}
	c.writer.query("INSERT INTO people (home, id) VALUES ('eu', 5)")
	c.waitUntilRestorable(c.writer.readCommitTime())
	for _, canary := range erased {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
	c.writer.query("CALL domicile.erase('people', 'eu', 1)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'current')")
	// This declaration needs another index.
	c.writer.query("ALTER TABLE devices ADD CONSTRAINT devices_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	c.writer.query("CALL domicile.erase('people', 'eu', 4)")
	waitUntil(t, "the backup is purged", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "erased-")) == 0 })
	for _, canary := range kept {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
	c.destroy()

	c = startContinuousCluster(t, settings)
	require.NotContains(t, c.runCommand("restore", "main", "--until", restoredTime), "warning")
	c.writer.requireRows("NULL;kept-card;NULL;kept-overwritten;kept-former", "SELECT label FROM cards WHERE home = 'eu' AND id > 2 ORDER BY id")
	c.writer.requireRows("NULL;kept-shop", "SELECT shop FROM payments WHERE home = 'eu' ORDER BY card_id")
	c.writer.requireRows("NULL;kept-note", "SELECT body FROM notes WHERE home = 'eu' ORDER BY person_id")
}

package e2e

import (
	"testing"
)

func TestTakeOverErasesTheCopiesOfARestoredDeferredCall(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.insertPerson(3)
	earlier.writer.query(`CREATE TABLE receipts (home region, person_id bigint, id bigint, body personal.text,
			PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people);
		CREATE PROCEDURE issue_receipts() LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_advisory_xact_lock(1);
			INSERT INTO receipts SELECT home, id, 1, name FROM people WHERE home = 'eu' AND id > 0;
			INSERT INTO receipts SELECT home, person_id, 2, body FROM notes WHERE home = 'eu' AND person_id > 0;
			DELETE FROM notes WHERE home = 'eu';
		END $$`)
	// The lock keeps the call pending in the backup.
	earlier.writer.query("SELECT pg_advisory_lock(1)")
	earlier.writer.query("CALL domicile.defer('issue_receipts')")
	earlier.runCommand("backup", "--name", "nightly")
	settings.NodesPerZone = 2
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	waitUntil(t, "the restored call has run", func() bool { return c.writer.query("SELECT count(*) FROM receipts WHERE body IS NOT NULL") == "6" })
	earlier.erase(1)
	// This erasure does not reach receipts.
	earlier.writer.query("CALL domicile.erase('notes', 'eu', 2)")
	earlier.destroy()

	c.writer.query("INSERT INTO receipts VALUES ('eu', 1, 3, 'new')")
	c.runCommand("backup", "take-over")
	c.writer.requireRows("1|1;1|2;1|3", "SELECT person_id, id FROM receipts WHERE body IS NULL ORDER BY person_id, id")
	waitUntil(t, "the erasures are purged", func() bool {
		return c.writer.query("SELECT count(*) FROM domicile.erasures WHERE purged_at IS NULL") == "0"
	})
	c.requireBackupsPurged("canary-1-")
}

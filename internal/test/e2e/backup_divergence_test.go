package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestErasureTellsTheHistoriesOfRestoredClustersApart(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.writer.query("CREATE TABLE cards" + subjectColumns)
	original.writer.query("INSERT INTO cards VALUES ('eu', 1, 'a'), ('eu', 2, 'b')")
	original.runCommand("backup", "--name", "first")
	original.insertPerson(3)
	original.insertPerson(4)
	original.writer.query("ALTER TABLE cards ADD level bigint DEFAULT 1, ADD person_id bigint")
	original.writer.query("INSERT INTO cards VALUES ('eu', 3, 'c', 2, 1)")
	original.runCommand("backup", "--name", "second")

	c := startBackupCluster(t, settings)
	c.runCommand("restore", "first")
	original.runCommand("backup", "--name", "final")
	original.destroy()
	c.runCommand("backup", "take-over")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-new-3'), ('eu', 4, 'canary-new-4')")
	c.writer.query("ALTER TABLE cards ADD person_id bigint")
	c.writer.query("UPDATE cards SET person_id = id WHERE home = 'eu'")
	c.writer.query("ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	c.runCommand("backup", "--name", "third")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'former')")
	c.erase(1)
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "final", "--take-over")
	assert.Equal(t, "NULL;canary-4-name", c.writer.query("SELECT name FROM people WHERE id >= 3 ORDER BY id"), "an adopted backup has the former holder")
	assert.Equal(t, "NULL;b;NULL", c.writer.query("SELECT name FROM cards ORDER BY id"), "person_id has another field number in the backup")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 4)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'current')")
	c.waitForErasure(4, "t|")
	c.requireBackupsPurged("canary-3-", "canary-4-")
	for _, canary := range []string{"canary-new-3", "canary-new-4"} {
		assert.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
}

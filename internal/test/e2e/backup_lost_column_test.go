package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErasureIgnoresABackedUpColumnThatRecoverHasLost(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.writer.query("CREATE TABLE cards" + subjectColumns)
	c.writer.query("INSERT INTO cards VALUES ('eu', 5, 'canary-card')")
	c.insertPerson(3, "eu-c")
	applyFault(t, c.Kill, "eu-c")
	for _, statement := range []string{"ALTER TABLE cards ADD IF NOT EXISTS level bigint", "UPDATE cards SET level = 1 WHERE home = 'eu'"} {
		waitUntil(t, "the other zones commit "+statement, func() bool {
			_, err := c.writer.tryQuery(statement)
			return err == nil
		})
	}
	c.runCommand("backup", "--name", "nightly")
	applyFault(t, c.Kill, "eu")
	applyFault(t, c.Wipe, "eu-a")
	applyFault(t, c.Wipe, "eu-b")
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "The longest copy of partition 0 of eu is on eu-c-1")
	c.writer = connect(t, c.Cluster, "eu-a")
	// This purge follows the new registration.
	if _, err := c.writer.tryQuery("CALL domicile.erase('people', 'eu', 3)"); err != nil {
		require.Equal(t, "40003", getCode(err))
	}
	c.waitForErasure(3, "t|")
	c.writer.query("ALTER TABLE cards ADD person_id bigint")
	c.writer.query("UPDATE cards SET person_id = 2 WHERE home = 'eu'")
	c.writer.query("ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	c.erase(1)
	c.waitForErasure(1, "t|")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-card"))
}

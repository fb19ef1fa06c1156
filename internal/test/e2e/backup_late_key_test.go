package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// No secret of these histories covers exactly the archived values of the erased person, so each erasure must await the backup's deletion.
func TestErasureAwaitsTheChangesThatPrecedeASubjectKey(t *testing.T) {
	t.Parallel()
	const declaration = "ALTER TABLE cards_%[1]s ADD CONSTRAINT cards_%[1]s_data_subject FOREIGN KEY (home, person_id) REFERENCES people_%[1]s"
	histories := []struct {
		name, ownerColumn string
		statements        []string
	}{
		{"migrated", "", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL)",
			"BEGIN; ALTER TABLE cards_%[1]s ADD person_id bigint; UPDATE cards_%[1]s SET person_id = 1; " + declaration + "; COMMIT",
		}},
		{"reused", "person_id bigint,", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, 1)",
			"DELETE FROM cards_%[1]s; DELETE FROM people_%[1]s",
			"INSERT INTO people_%[1]s VALUES ('eu', 1); INSERT INTO cards_%[1]s VALUES ('eu', 8, 'erased', NULL, 1)",
			declaration,
		}},
		{"transferred", "person_id bigint,", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', 'blue', 2)",
			"UPDATE cards_%[1]s SET person_id = 1, token = 'erased'",
			declaration,
		}},
	}
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	for _, history := range histories {
		c.writer.query(fmt.Sprintf(`
			CREATE TABLE people_%[1]s (home region, id bigint, PRIMARY KEY (home, id));
			CREATE TABLE cards_%[1]s (home region, id bigint, token personal.text, label personal.text, %[2]s PRIMARY KEY (home, id))`,
			history.name, history.ownerColumn))
	}
	c.runCommand("backup", "--name", "main", "--continuous")
	for _, history := range histories {
		c.writer.query(fmt.Sprintf("INSERT INTO people_%s VALUES ('eu', 1), ('eu', 2)", history.name))
		for _, statement := range history.statements {
			c.writer.query(fmt.Sprintf(statement, history.name))
		}
	}
	c.writer.query("INSERT INTO people_reused VALUES ('eu', 3)")
	c.waitUntilRestorable(c.writer.readCommitTime())

	c.writer.query("SET statement_timeout = '4s'")
	for _, history := range histories {
		c.writer.requireCode("40003", fmt.Sprintf("CALL domicile.erase('people_%s', 'eu', 1)", history.name))
	}
	const countErasures = "SELECT count(*) || ' ' || count(acknowledged_at) FROM domicile.erasures WHERE home = 'eu'"
	c.writer.requireRows("3 0", countErasures)
	for _, canary := range []string{"canary-reused", "canary-transferred"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
	c.runCommand("backup", "delete", "main")
	waitUntil(t, "the erasures are acknowledged", func() bool { return c.writer.query(countErasures) == "3 3" })
}

func TestSuccessorAwaitsTheChangesThatPrecedeAnAbandonedSubjectKey(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	for _, name := range []string{"people", "guests"} {
		c.writer.query(fmt.Sprintf("CREATE TABLE %s (home region, id bigint, name personal.text, PRIMARY KEY (home, id))", name))
	}
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("INSERT INTO people VALUES ('eu', 1, 'Alice'); INSERT INTO guests VALUES ('eu', 1, 'Bob')")
	restoredTime := c.writer.readCommitTime()
	// Only the value of the card precedes its subject key.
	for _, statement := range []string{
		"CREATE TABLE cards (home region, id bigint, person_id bigint, token personal.text, PRIMARY KEY (home, id))",
		"CREATE TABLE badges (home region, id bigint, guest_id bigint, token personal.text, PRIMARY KEY (home, id))",
		"INSERT INTO cards VALUES ('eu', 7, 1, 'canary-card')",
		"ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people",
		"ALTER TABLE badges ADD CONSTRAINT badges_data_subject FOREIGN KEY (home, guest_id) REFERENCES guests",
		"INSERT INTO badges VALUES ('eu', 7, 1, 'canary-badge')",
	} {
		c.writer.query(statement)
	}
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "main", "--until", restoredTime, "--take-over")
	c.writer.query("CALL domicile.erase('guests', 'eu', 1)")
	c.writer.query("SET statement_timeout = '4s'")
	c.writer.requireCode("40003", "CALL domicile.erase('people', 'eu', 1)")
	c.runCommand("backup", "delete", "main")
	waitUntil(t, "the erasures are acknowledged", func() bool {
		return c.writer.query("SELECT count(acknowledged_at) FROM domicile.erasures WHERE home = 'eu'") == "2"
	})
}

func TestSuccessorAwaitsAnAbandonedSubjectKeyOfAReplacingTable(t *testing.T) {
	t.Parallel()
	const createPeople = "CREATE TABLE %[1]s (home region, id bigint, name personal.text, PRIMARY KEY (home, id)); INSERT INTO %[1]s VALUES ('eu', 1, 'Alice')"
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query(fmt.Sprintf(createPeople, "people"))
	c.writer.query("INSERT INTO people VALUES ('eu', 3, 'Carol')")
	restoredTime := c.writer.readCommitTime()
	for _, statement := range []string{
		fmt.Sprintf(createPeople, "new_people"),
		"DROP TABLE people; ALTER TABLE new_people RENAME TO people",
		"CREATE TABLE cards (home region, id bigint, person_id bigint, token personal.text, PRIMARY KEY (home, id))",
		"INSERT INTO cards VALUES ('eu', 7, 1, 'canary-card')",
		"ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people",
		"INSERT INTO people VALUES ('eu', 2, 'Bob')",
	} {
		c.writer.query(statement)
	}
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "main", "--until", restoredTime, "--take-over")
	c.writer.query("SET statement_timeout = '4s'")
	c.writer.requireCode("40003", "CALL domicile.erase_reused_key('people', 'eu', 1, 'both')")
	c.runCommand("backup", "delete", "main")
	waitUntil(t, "the erasure is acknowledged", func() bool {
		return c.writer.query("SELECT count(acknowledged_at) FROM domicile.erasures WHERE home = 'eu'") == "1"
	})
}

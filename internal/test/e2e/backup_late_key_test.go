package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// eraseAfterRewrite returns once the erasure of id in table is acknowledged.
func (c backupCluster) eraseAfterRewrite(table string, id int) {
	c.t.Helper()
	if _, err := c.writer.tryQuery(fmt.Sprintf("CALL domicile.erase('%s', 'eu', %d)", table, id)); err != nil {
		require.Equal(c.t, "40003", getCode(err), err)
	}
	c.waitForAcknowledgement(table)
}

func (c backupCluster) waitForAcknowledgement(table string) {
	c.t.Helper()
	waitUntil(c.t, "the erasures of "+table+" are acknowledged", func() bool {
		return c.writer.query("SELECT bool_and(acknowledged_at IS NOT NULL) FROM domicile.erasures WHERE home = 'eu' AND subject_table = '"+table+"'") == "t"
	})
}

func (c backupCluster) waitUntilBackupsLack(canaries ...string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("no backup can decrypt %q", canaries), func() bool { return scanForCanaries(c.t, c.getBackupPath(), canaries...) == nil })
}

// replaceBySuccessor destroys c once the backup "main" has the last commit of its writer, and returns a cluster that has taken that over.
func (c backupCluster) replaceBySuccessor(settings devcluster.Settings, restoreFlags ...string) backupCluster {
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()
	successor := startContinuousCluster(c.t, settings)
	successor.runCommand(append([]string{"restore", "main", "--take-over"}, restoreFlags...)...)
	return successor
}

const (
	createLateKeyTables = `
		CREATE TABLE people_%[1]s (home region, id bigint, PRIMARY KEY (home, id));
		CREATE TABLE cards_%[1]s (home region, id bigint, token personal.text, label personal.text, %[2]s PRIMARY KEY (home, id))`
	declareLateKey = "ALTER TABLE cards_%[1]s ADD CONSTRAINT cards_%[1]s_data_subject FOREIGN KEY (home, person_id) REFERENCES people_%[1]s"
)

// Each history is followed by the erasure of person 1. restored is the table as of its first statement.
func TestErasureReachesTheChangesThatPrecedeASubjectKey(t *testing.T) {
	t.Parallel()
	histories := []struct {
		name, ownerColumn, restored string
		statements                  []string
	}{
		{"plain", "person_id bigint,", "NULL|NULL;kept|kept", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, 1), ('eu', 8, 'kept', 'kept', 2)",
			declareLateKey,
		}},
		{"migrated", "", "NULL|NULL;kept|NULL;ownerless|NULL", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL), ('eu', 8, 'kept', NULL), ('eu', 9, 'ownerless', NULL)",
			"BEGIN; ALTER TABLE cards_%[1]s ADD person_id bigint; UPDATE cards_%[1]s SET person_id = nullif(id - 6, 3); " + declareLateKey + "; COMMIT",
		}},
		{"defaulted", "", "NULL|NULL;kept|NULL", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL), ('eu', 8, 'kept', NULL)",
			"ALTER TABLE cards_%[1]s ADD person_id bigint NOT NULL DEFAULT 1",
			"UPDATE cards_%[1]s SET person_id = 2 WHERE id = 8",
			declareLateKey,
		}},
		{"transferred", "person_id bigint,", "kept|NULL", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'kept', 'canary-%[1]s', 2)",
			"UPDATE cards_%[1]s SET person_id = 1, token = 'canary-%[1]s-newer'",
			declareLateKey,
		}},
		{"merged", "person_id bigint,", "NULL|NULL;kept|NULL", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, 1), ('eu', 8, 'kept', NULL, 1)",
			"UPDATE cards_%[1]s SET person_id = 2 WHERE id = 8",
			declareLateKey,
		}},
		{"extracted", "person_id bigint,", "NULL|NULL;kept|NULL", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, 1), ('eu', 8, 'kept', NULL, 2)",
			"DROP TABLE people_%[1]s",
			"CREATE TABLE people_%[1]s (home region, id bigint, PRIMARY KEY (home, id))",
			"INSERT INTO people_%[1]s SELECT home, person_id FROM cards_%[1]s WHERE home = 'eu'",
			declareLateKey,
		}},
		{"nested", "person_id bigint, trip_id bigint DEFAULT 1,", "NULL|NULL;kept|NULL", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, 1), ('eu', 8, 'kept', NULL, 2)",
			"CREATE TABLE trips_%[1]s (home region, person_id bigint, id bigint, PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people_%[1]s)",
			"INSERT INTO trips_%[1]s VALUES ('eu', 1, 1), ('eu', 2, 1)",
			"ALTER TABLE cards_%[1]s ADD CONSTRAINT cards_%[1]s_data_subject FOREIGN KEY (home, person_id, trip_id) REFERENCES trips_%[1]s",
		}},
		{"deleted", "person_id bigint,", "NULL|NULL;kept|NULL", []string{
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, NULL), ('eu', 8, 'kept', NULL, 2)",
			"UPDATE cards_%[1]s SET person_id = 1 WHERE id = 7",
			"DELETE FROM cards_%[1]s",
			declareLateKey,
		}},
	}
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	for _, history := range histories {
		c.writer.query(fmt.Sprintf(createLateKeyTables+"; INSERT INTO people_%[1]s VALUES ('eu', 1), ('eu', 2)", history.name, history.ownerColumn))
	}
	c.writer.query("CREATE TABLE households (home region, id bigint, PRIMARY KEY (home, id)); INSERT INTO households VALUES ('eu', 5)")
	c.runCommand("backup", "--name", "main", "--continuous")
	for _, history := range histories {
		c.writer.query(fmt.Sprintf(history.statements[0], history.name))
	}
	restoredTime := c.writer.readCommitTime()
	for _, history := range histories {
		for _, statement := range history.statements[1:] {
			c.writer.query(fmt.Sprintf(statement, history.name))
		}
	}
	c.eraseAfterRewrite("people_plain", 99)
	for _, history := range histories {
		c.requireBackedUp("main", "canary-"+history.name)
		c.eraseAfterRewrite("people_"+history.name, 1)
	}
	drill := startContinuousCluster(t, settings)
	drill.runCommand("restore", "main", "--until", restoredTime)
	for _, history := range histories {
		drill.writer.requireRows(history.restored, "SELECT token, label FROM cards_"+history.name+" WHERE home = 'eu' ORDER BY id")
	}
	c.waitUntilBackupsLack("canary-")

	// Person 2 has no holder row, so only the key store tells her from the next holder.
	c.writer.query("DELETE FROM cards_plain WHERE home = 'eu' AND id = 8; DELETE FROM people_plain WHERE home = 'eu' AND id = 2")
	c.writer.query("INSERT INTO people_plain VALUES ('eu', 2)")
	c.writer.requireCode("55000", "CALL domicile.erase('people_plain', 'eu', 2)")

	// A subject key of the owners' table reaches the same changes.
	c.writer.query("ALTER TABLE people_migrated ADD household_id bigint")
	c.writer.query("UPDATE people_migrated SET household_id = 5 WHERE home = 'eu'")
	c.writer.query("ALTER TABLE people_migrated ADD CONSTRAINT household_data_subject FOREIGN KEY (home, household_id) REFERENCES households")
	c.eraseAfterRewrite("households", 5)
	drill.destroy()
	drill = startContinuousCluster(t, settings)
	drill.runCommand("restore", "main", "--until", restoredTime)
	drill.writer.requireRows("NULL;NULL;ownerless", "SELECT token FROM cards_migrated WHERE home = 'eu' ORDER BY id")
	drill.writer.requireRows("NULL;kept", "SELECT token FROM cards_plain WHERE home = 'eu' ORDER BY id")
}

func TestFormerOwnerKeepsTheValuesThatTheFirstPartSharesWithALiveRow(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(fmt.Sprintf(createLateKeyTables+"; ALTER TABLE people_a ADD name personal.text; INSERT INTO people_a VALUES ('eu', 1), ('eu', 2)", "a", "person_id bigint,"))
	c.writer.query(`INSERT INTO cards_a VALUES ('eu', 6, 'canary-own', NULL, 1), ('eu', 7, 'moved-token', 'moved-label', 1),
		('eu', 8, 'canary-replaced', NULL, 1), ('eu', 9, 'canary-partly-replaced', 'kept-label', 1)`)
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("UPDATE cards_a SET person_id = 2 WHERE home = 'eu' AND id IN (7, 9)")
	c.writer.query("UPDATE cards_a SET person_id = 2, token = 'newer' WHERE home = 'eu' AND id > 7")
	c.writer.query(fmt.Sprintf(declareLateKey, "a"))
	c.eraseAfterRewrite("people_a", 1)
	c.waitUntilBackupsLack("canary-")
	c.waitUntilRestorable(c.writer.readCommitTime())

	drill := startContinuousCluster(t, settings)
	drill.runCommand("restore", "main")
	drill.writer.requireRows("NULL|NULL;moved-token|moved-label;newer|NULL;newer|kept-label", "SELECT token, label FROM cards_a WHERE home = 'eu' ORDER BY id")
	c.eraseAfterRewrite("people_a", 2)
	c.waitUntilBackupsLack("moved-", "newer", "kept-")
}

// No file tells whose the first value was, so the erasure must await the backup's deletion.
func TestErasureAwaitsTheChangesWhoseOwnerIsUnknown(t *testing.T) {
	t.Parallel()
	for name, statements := range map[string][]string{
		"reused": {
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, 1)",
			"DELETE FROM cards_%[1]s; DELETE FROM people_%[1]s",
			"INSERT INTO people_%[1]s VALUES ('eu', 1); INSERT INTO cards_%[1]s VALUES ('eu', 8, 'erased', NULL, 1)",
		},
		"placeholder": {
			"ALTER TABLE people_%[1]s ADD name personal.text",
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, 0)",
			"UPDATE cards_%[1]s SET token = 'erased', person_id = 1",
		},
		"intermediate": {
			"CREATE TABLE households_%[1]s (home region, id bigint, name personal.text, PRIMARY KEY (home, id)); INSERT INTO households_%[1]s VALUES ('eu', 5)",
			"ALTER TABLE people_%[1]s ADD name personal.text, ADD household_id bigint",
			"ALTER TABLE people_%[1]s ADD CONSTRAINT household_data_subject FOREIGN KEY (home, household_id) REFERENCES households_%[1]s",
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, 3)",
			"UPDATE cards_%[1]s SET token = 'erased'",
			"INSERT INTO people_%[1]s VALUES ('eu', 3, NULL, 5)",
		},
		"replaced": {
			"ALTER TABLE cards_%[1]s ADD added_by bigint",
			"ALTER TABLE cards_%[1]s ADD CONSTRAINT added_data_subject FOREIGN KEY (home, added_by) REFERENCES people_%[1]s",
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, NULL, 2)",
			"UPDATE cards_%[1]s SET token = 'erased', person_id = 1",
			"ALTER TABLE cards_%[1]s RENAME CONSTRAINT added_data_subject TO added_not_data_subject",
		},
		"overwritten": {
			"INSERT INTO cards_%[1]s VALUES ('eu', 7, 'canary-%[1]s', NULL, NULL)",
			"UPDATE cards_%[1]s SET token = 'erased', person_id = 1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
			c.writer.query(fmt.Sprintf(createLateKeyTables, name, "person_id bigint,"))
			c.runCommand("backup", "--name", "main", "--continuous")
			c.writer.query(fmt.Sprintf("INSERT INTO people_%s VALUES ('eu', 1), ('eu', 2)", name))
			for _, statement := range append(statements, declareLateKey) {
				c.writer.query(fmt.Sprintf(statement, name))
			}
			waitUntil(t, "a node reports the unknown owner", func() bool {
				return slices.ContainsFunc(c.ReadManifest().Nodes, func(node devcluster.Node) bool {
					log, _ := os.ReadFile(node.LogFile)
					return strings.Contains(string(log), "is unknown: delete the backup")
				})
			})
			c.writer.query("SET statement_timeout = '4s'")
			c.writer.requireCode("40003", fmt.Sprintf("CALL domicile.erase('people_%s', 'eu', 1)", name))
			c.writer.requireRows("1|0", "SELECT count(*), count(acknowledged_at) FROM domicile.erasures WHERE home = 'eu'")
			c.requireBackedUp("main", "canary-"+name)
			c.runCommand("backup", "delete", "main")
			c.waitForAcknowledgement("people_" + name)
		})
	}
}

func TestSuccessorReachesTheChangesThatPrecedeItsSubjectKey(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(fmt.Sprintf(createLateKeyTables+"; ALTER TABLE people_a ADD name personal.text; INSERT INTO people_a VALUES ('eu', 1), ('eu', 2)", "a", "person_id bigint,"))
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("INSERT INTO cards_a VALUES ('eu', 7, 'canary-card', NULL, 1), ('eu', 8, 'kept-card', NULL, 2)")

	c = c.replaceBySuccessor(settings)
	c.writer.query(fmt.Sprintf(declareLateKey, "a"))
	c.eraseAfterRewrite("people_a", 99)
	c.requireBackedUp("main", "canary-card")
	c.eraseAfterRewrite("people_a", 1)
	c.waitUntilBackupsLack("canary-card")
	c.requireBackedUp("main", "kept-card")
}

func TestSuccessorReachesTheChangesThatPrecedeAnAbandonedSubjectKey(t *testing.T) {
	t.Parallel()
	// The archive of that release has no flags.
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	cluster := devtest.Start(t, devtest.Options{Settings: settings, Executable: devtest.BuildReleaseExecutable(t, "a83b7af")})
	c := backupCluster{purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}}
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
		"INSERT INTO people VALUES ('eu', 2, 'Carol'); INSERT INTO cards VALUES ('eu', 7, 1, 'canary-card'), ('eu', 8, 2, 'kept-card')",
		"ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people",
		"ALTER TABLE badges ADD CONSTRAINT badges_data_subject FOREIGN KEY (home, guest_id) REFERENCES guests",
		"INSERT INTO badges VALUES ('eu', 7, 1, 'canary-badge')",
	} {
		c.writer.query(statement)
	}

	c = c.replaceBySuccessor(settings, "--until", restoredTime)
	c.eraseAfterRewrite("guests", 1)
	c.requireBackedUp("main", "canary-card")
	c.eraseAfterRewrite("people", 1)
	c.waitUntilBackupsLack("canary-card", "canary-badge")
	c.requireBackedUp("main", "kept-card")
}

func TestSuccessorFollowsAnAbandonedSubjectKeyOfAReplacingTable(t *testing.T) {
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

	c = c.replaceBySuccessor(settings, "--until", restoredTime)
	c.eraseAfterRewrite("people", 99)
	c.requireBackedUp("main", "canary-card")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'both')")
	c.waitUntilBackupsLack("canary-card")
	c.requireBackedUp("main", "Carol")
}

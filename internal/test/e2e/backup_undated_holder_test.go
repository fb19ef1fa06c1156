package e2e

import (
	"fmt"
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	createUndatedRiders = "CREATE TABLE riders_%[1]s (home region, id bigint, PRIMARY KEY (home, id)); INSERT INTO riders_%[1]s VALUES ('eu', 1), ('eu', 2)"
	addRiderName        = "ALTER TABLE riders_%[1]s ADD name personal.text"
	deleteFirstRider    = "DELETE FROM riders_%[1]s WHERE home = 'eu' AND id = 1"
)

// The rows of a table that becomes a subject table have no holder rows, and an earlier backup has not registered them.
func TestErasureAsksAboutAHolderThatPrecedesItsSubjectTable(t *testing.T) {
	t.Parallel()
	histories := []struct {
		name string
		// removal frees key 1. asksAboutNewKey means that the cluster then cannot tell which keys the table had.
		removal         string
		asksAboutNewKey bool
	}{
		{"deleted", deleteFirstRider, false},
		{"resumed", deleteFirstRider, false},
		{"truncated", "TRUNCATE riders_%[1]s", true},
		{"replaced", "DROP TABLE riders_%[1]s; CREATE TABLE riders_%[1]s (home region, id bigint, name personal.text, PRIMARY KEY (home, id))", true},
		{"registered", "TRUNCATE riders_%[1]s", false},
	}
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	runFor := func(name string, statements ...string) {
		for _, statement := range statements {
			c.writer.query(fmt.Sprintf(statement, name))
		}
	}
	for _, history := range histories {
		runFor(history.name, createUndatedRiders)
	}
	runFor("resumed", addRiderName, "ALTER TABLE riders_%[1]s DROP name", "TRUNCATE riders_%[1]s", "INSERT INTO riders_%[1]s VALUES ('eu', 1), ('eu', 2)")
	runFor("registered", addRiderName)
	// An export registers the rows that no checkpoint has in any case.
	waitForCheckpoints(t, c.Cluster, 2)
	c.runCommand("backup", "--name", "main", "--continuous")
	for _, history := range histories {
		if history.name != "registered" {
			runFor(history.name, addRiderName)
		}
		runFor(history.name, "UPDATE riders_%[1]s SET name = 'canary-%[1]s-' || id WHERE home = 'eu'")
	}
	c.waitUntilRestorable(c.writer.readCommitTime())
	var erased []string
	for _, history := range histories {
		runFor(history.name, history.removal, "INSERT INTO riders_%[1]s VALUES ('eu', 1, 'later-%[1]s'), ('eu', 3, 'new-%[1]s')")
		c.writer.requireCode("55000", fmt.Sprintf("CALL domicile.erase('riders_%s', 'eu', 1)", history.name))
		runFor(history.name, "CALL domicile.erase_reused_key('riders_%[1]s', 'eu', 1, 'current')")
		if history.asksAboutNewKey {
			c.writer.requireCode("55000", fmt.Sprintf("CALL domicile.erase('riders_%s', 'eu', 3)", history.name))
			runFor(history.name, "CALL domicile.erase_reused_key('riders_%[1]s', 'eu', 3, 'current')")
		} else {
			runFor(history.name, "CALL domicile.erase('riders_%[1]s', 'eu', 3)", "CALL domicile.erase('riders_%[1]s', 'eu', 2)")
			erased = append(erased, "canary-"+history.name+"-2")
		}
		erased = append(erased, "later-"+history.name, "new-"+history.name)
	}
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.waitUntilBackupsLack(erased...)
	erased = nil
	for _, history := range histories {
		c.requireBackedUp("main", "canary-"+history.name+"-1")
		runFor(history.name, "CALL domicile.erase_reused_key('riders_%[1]s', 'eu', 1, 'former')")
		erased = append(erased, "canary-"+history.name+"-1")
	}
	c.waitUntilBackupsLack(erased...)
}

func TestSuccessorAsksAboutAHolderThatPrecedesItsSubjectTable(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(fmt.Sprintf(createUndatedRiders, "a"))
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query(fmt.Sprintf(addRiderName, "a"))
	c.writer.query("UPDATE riders_a SET name = 'canary-' || id WHERE home = 'eu'")
	c.writer.query(fmt.Sprintf(deleteFirstRider, "a"))

	c = c.replaceBySuccessor(settings)
	c.writer.query("DELETE FROM riders_a WHERE home = 'eu'")
	c.writer.query("INSERT INTO riders_a VALUES ('eu', 1, 'Bob'), ('eu', 2, 'Carol'), ('eu', 3, 'Dave')")
	c.writer.requireCode("55000", "CALL domicile.erase('riders_a', 'eu', 1)")
	c.writer.requireCode("55000", "CALL domicile.erase('riders_a', 'eu', 2)")
	c.writer.query("CALL domicile.erase('riders_a', 'eu', 3)")
	c.writer.query("CALL domicile.erase_reused_key('riders_a', 'eu', 1, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('riders_a', 'eu', 2, 'both')")
	c.waitUntilBackupsLack("canary-2")
	c.requireBackedUp("main", "canary-1")
}

func TestSuccessorAsksAboutAnAbandonedHolderThatPrecedesItsSubjectTable(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(fmt.Sprintf(createUndatedRiders, "a"))
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("INSERT INTO riders_a VALUES ('eu', 3)")
	restoredTime := c.writer.readCommitTime()
	c.writer.query("INSERT INTO riders_a VALUES ('eu', 4), ('eu', 5)")
	c.writer.query(fmt.Sprintf(addRiderName, "a"))
	c.writer.query("UPDATE riders_a SET name = 'canary-' || id WHERE home = 'eu'")
	c.writer.query("TRUNCATE riders_a")
	c.writer.query("INSERT INTO riders_a VALUES ('eu', 7)")

	c = c.replaceBySuccessor(settings, "--until", restoredTime)
	// Nothing records this reuse.
	c.writer.query(fmt.Sprintf(deleteFirstRider, "a"))
	c.writer.query("INSERT INTO riders_a VALUES ('eu', 1)")
	c.writer.query(fmt.Sprintf(addRiderName, "a"))
	c.writer.query("INSERT INTO riders_a VALUES ('eu', 4, 'Bob'), ('eu', 6, 'Carol')")
	for _, id := range []string{"4", "1"} {
		c.writer.requireCode("55000", "CALL domicile.erase('riders_a', 'eu', "+id+")")
		c.writer.query("CALL domicile.erase_reused_key('riders_a', 'eu', " + id + ", 'current')")
	}
	c.writer.query("CALL domicile.erase_reused_key('riders_a', 'eu', 3, 'both')")
	// Only one history has each of these keys.
	for _, id := range []string{"5", "6"} {
		c.writer.query("CALL domicile.erase('riders_a', 'eu', " + id + ")")
	}
	c.waitUntilBackupsLack("canary-3", "canary-5")
	for _, canary := range []string{"canary-1", "canary-2", "canary-4"} {
		c.requireBackedUp("main", canary)
	}
}

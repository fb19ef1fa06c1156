package knownissues

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

const (
	createCards      = "CREATE TABLE cards (home region, id bigint, rider_id bigint, holder personal.text, PRIMARY KEY (home, id))"
	declareCardOwner = "ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders"
)

func (c *cluster) getBackupPath(elements ...string) string {
	return filepath.Join(cmp.Or(c.GetSettings().BackupDirectory, filepath.Join(c.GetDirectory(), "backups")), filepath.Join(elements...))
}

// createBackup returns the name of a new, complete backup. Each attempt has its own name.
func (c *cluster) createBackup() (name string) {
	c.t.Helper()
	c.waitUntil("a backup is complete", func() bool {
		name = fmt.Sprintf("backup-%d", time.Now().UnixMilli())
		_, err := c.tryCommand("backup", "--dir", c.GetDirectory(), "--name", name)
		return err == nil
	})
	require.True(c.t, c.containsText(c.getBackupPath("eu", name), canary), "the backup lacks the canary")
	return name
}

// startSuccessor kills the nodes of a cluster of one region, and starts an empty cluster with the same backup directory.
func (c *cluster) startSuccessor() *cluster {
	c.t.Helper()
	c.applyToNodes(c.Kill, "eu")
	settings := *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	return startCluster(c.t, &settings)
}

// purgeFirstRider erases rider 1, and returns once that erasure has purged_at.
func purgeFirstRider(s session) {
	s.cluster.t.Helper()
	s.runSQL("CALL domicile.erase('riders', 'eu', 1)")
	waitForFirstPurge(s)
}

func waitForFirstPurge(s session) {
	s.cluster.t.Helper()
	s.cluster.waitUntil("the erasure is purged", func() bool { return s.runSQL("SELECT count(purged_at) FROM domicile.erasures") != "0" })
}

// probeBackupLoss erases rider 1, and returns a violation if a backup loses another subject's value.
func probeBackupLoss(s session, backupName, value string) string {
	purgeFirstRider(s)
	if !s.cluster.containsText(s.cluster.getBackupPath("eu", backupName), value) {
		return "the backup lost the value of a subject that was not erased"
	}
	return ""
}

// probeBackupLeak erases rider 1, and returns a violation if a backup keeps that rider's value.
func probeBackupLeak(s session, backupName, value string) string {
	purgeFirstRider(s)
	if s.cluster.containsText(s.cluster.getBackupPath("eu", backupName), value) {
		return "an erased value remains in the backup"
	}
	return ""
}

func eraseAfterLateLinkAndMove(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'), ('eu', 2, 'Bob'); INSERT INTO cards VALUES ('eu', 7, 0, '" + canary + "')")
	name := c.createBackup()
	s.runSQL("UPDATE cards SET rider_id = 1 WHERE home = 'eu'")
	s.runSQL(declareCardOwner)
	s.runSQL("UPDATE cards SET holder = 'newer' WHERE home = 'eu'")
	s.runSQL("ALTER TABLE cards RENAME CONSTRAINT cards_data_subject TO cards_not_data_subject")
	s.runSQL("UPDATE cards SET rider_id = 2 WHERE home = 'eu'")
	s.runSQL("ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject")
	return probeBackupLeak(s, name, canary)
}

func eraseReusedKeysDuringTakeOver(c *cluster) string {
	const keyCount = 2000
	insertSubjects := func(s session, name string) {
		s.runSQL(fmt.Sprintf("INSERT INTO riders SELECT 'eu', i, '%s' FROM generate_series(1001, %d) i", name, 1000+keyCount))
	}
	s := c.openSession("eu")
	insertRiders(s)
	restoredName, settings := c.createBackup(), *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	successor := startCluster(c.t, &settings)
	successor.runCommand("restore", restoredName, "--dir", successor.GetDirectory())
	insertSubjects(s, "former holder")
	adoptedName := c.createBackup()
	c.applyToNodes(c.Kill, "eu")
	s = successor.openSession("eu")
	insertSubjects(s, "current holder")

	takeOverResults := make(chan error, 1)
	go func() {
		_, err := successor.tryCommand("backup", "take-over", "--dir", successor.GetDirectory())
		takeOverResults <- err
	}()
	for id := 1001; id <= 1000+keyCount && len(takeOverResults) == 0; id++ {
		_, _ = s.trySQL(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id)) // 55000 follows the take-over
	}
	require.NoError(c.t, <-takeOverResults)
	s.runSQL("CALL domicile.erase('riders', 'eu', 1)")
	successor.waitUntil("the last erasure is purged", func() bool {
		return s.runSQL("SELECT count(purged_at) FROM domicile.erasures WHERE subject_id = '1'") != "0"
	})
	successor.applyToNodes(successor.Kill, "eu")
	successor = startCluster(c.t, &settings)
	successor.runCommand("restore", adoptedName, "--dir", successor.GetDirectory())
	if count := successor.openSession("eu").runSQL("SELECT count(*) FROM riders WHERE home = 'eu' AND id > 1000 AND name IS NULL"); count != "0" {
		return "the backup lost the values of " + count + " subjects that were not erased"
	}
	return ""
}

func takeOverWithoutRestoredBackup(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	name, settings := c.createBackup(), *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	successor := startCluster(c.t, &settings)
	successor.runCommand("restore", name, "--dir", successor.GetDirectory())
	purgeFirstRider(s)
	c.runCommand("backup", "delete", name, "--dir", c.GetDirectory())
	c.applyToNodes(c.Kill, "eu")
	_, _ = successor.tryCommand("backup", "take-over", "--dir", successor.GetDirectory()) // it reports the deleted backup
	if successor.openSession("eu").runSQL("SELECT count(name) FROM riders WHERE home = 'eu' AND id = 1") != "0" {
		return "the successor serves an erased value"
	}
	return ""
}

func (c *cluster) countTentativeEntries(backupName string) (entryCount int) {
	paths, _ := filepath.Glob(c.getBackupPath("eu", backupName, "erasures-*")) // the pattern is valid
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		entryCount += bytes.Count(content, []byte(archive.Tentative))
	}
	return entryCount
}

func restoreAfterUncommittedErasure(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	// All calls pass their dry runs, and only one can commit.
	s.runSQL(`CREATE TABLE requests (id int PRIMARY KEY); CREATE PROCEDURE forget_rider(p_id int) LANGUAGE plpgsql AS $$
		BEGIN CALL domicile.erase('riders', 'eu', p_id); INSERT INTO requests VALUES (1); END $$`)
	name := c.createBackup()
	for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
		require.NoError(c.t, c.Delay(c.t.Context(), zone, 40*time.Millisecond))
	}
	s.runSQL("DO $$ BEGIN FOR i IN 1..8 LOOP CALL domicile.defer('forget_rider', i); END LOOP; END $$")
	// pollInterval would miss the time between the ledger's entry and its cancellation.
	for deadline := time.Now().Add(setupTimeout); c.countTentativeEntries(name) < 2; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			require.NotZero(c.t, c.countTentativeEntries(name), "the ledger has no tentative entry")
			break
		}
	}
	successor := c.startSuccessor()
	successor.runCommand("restore", name, "--dir", successor.GetDirectory())
	if successor.openSession("eu").runSQL("SELECT count(*) > 1 FROM riders WHERE home = 'eu' AND name IS NULL") == "t" {
		return "the restore applied an erasure that never committed"
	}
	return ""
}

package e2e

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestErasureAsksAboutTheHoldersThatOnlyChangesHave(t *testing.T) {
	t.Parallel()
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	c.writer.query(ownerSchema)
	c.writer.query("INSERT INTO people (home, id) VALUES ('eu', 4), ('eu', 5)")
	c.writer.query("DELETE FROM people WHERE id = 5")
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("UPDATE people SET name = 'canary-alice-4'")
	c.reuseKeys("alice", 1, 2, 3)
	c.reuseKeys("carol", 3)
	c.reuseKeys("bob", 1, 2, 3, 4, 5)
	for _, id := range []string{"1", "2", "3", "4"} {
		c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', "+id+")")
	}
	_, err := c.writer.tryQuery("CALL domicile.erase('people', 'eu', 3)")
	earlier := regexp.MustCompile(`has the holder (\S+)`).FindAllStringSubmatch(err.Error(), -1)
	require.Len(t, earlier, 2)
	c.writer.requireCode("55000", "CALL domicile.erase_reused_key('people', 'eu', 3, 'holders:"+earlier[0][1]+"')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'holders:" + earlier[0][1] + "," + earlier[1][1] + "')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	c.writer.query("CALL domicile.erase('people', 'eu', 2)")
	c.writer.query("CALL domicile.erase('people', 'eu', 5)")
	c.waitUntilRestorable(c.writer.readCommitTime())
	waitUntil(t, "the backup is purged", func() bool {
		return len(scanForCanaries(t, c.getBackupPath(), "canary-bob-1", "canary-alice-2", "canary-bob-2", "canary-alice-3", "canary-carol-3", "canary-bob-5")) == 0
	})
	for _, canary := range []string{"canary-alice-1", "canary-bob-3", "canary-alice-4", "canary-bob-4"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
}

func TestUncheckedErasureKeepsALaterHolder(t *testing.T) {
	t.Parallel()
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir()})
	c.writer.query(ownerSchema)
	c.writer.query("CREATE PROCEDURE forget(p_id bigint) LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('people', 'eu', p_id); END $$")
	c.reuseKeys("alice", 1, 2)
	c.runCommand("backup", "--name", "monday")
	c.reuseKeys("bob", 1)
	c.writer.query("CALL domicile.defer('forget', 1)")
	waitUntil(t, "the deferred call has failed", func() bool {
		return c.writer.query("SELECT count(*) FROM domicile.deferred_calls WHERE error_code = '55000'") == "1"
	})

	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	foreign := connect(t, c.Cluster, "us-a")
	for _, session := range []client{c.writer, foreign} {
		session.query("SET statement_timeout = '4s'")
		_, err := session.tryQuery("CALL forget(1)")
		require.Equal(t, "55R01", getCode(err), err)
	}
	// No backup can have another holder of this key.
	foreign.requireCode("40003", "CALL forget(2)")
	waitUntil(t, "only the first holder of key 2 is erased", func() bool {
		return c.writer.query("SELECT name FROM people WHERE home = 'eu' ORDER BY id") == "canary-bob-1;NULL"
	})
}

func TestSuccessorErasesInATableThatWasSwappedInAfterItsTime(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	const columns = " (home region, id bigint, name personal.text, PRIMARY KEY (home, id))"
	c.writer.query("CREATE TABLE riders" + columns)
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("INSERT INTO riders VALUES ('eu', 1, 'erased-first'), ('eu', 2, 'kept-first')")
	restoredTime := c.writer.readCommitTime()
	c.writer.query("CREATE TABLE riders_new" + columns)
	c.writer.query("INSERT INTO riders_new VALUES ('eu', 1, 'erased-copy'), ('eu', 2, 'kept-copy')")
	c.writer.query("DROP TABLE riders; ALTER TABLE riders_new RENAME TO riders")
	c.writer.query("INSERT INTO riders VALUES ('eu', 3, NULL)")
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "main", "--until", restoredTime, "--take-over")
	c.writer.requireCode("55000", "CALL domicile.erase('riders', 'eu', 1)")
	c.writer.query("CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
	waitUntil(t, "the backup is purged", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "erased-")) == 0 })
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "kept-copy"))
}

func TestSuccessorKeepsTheArchivedHoldersThatItsAnswerSpares(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(ownerSchema)
	c.runCommand("backup", "--name", "main", "--continuous")
	c.reuseKeys("alice", 1, 2, 3)
	c.reuseKeys("bob", 2)
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "main", "--take-over")
	c.reuseKeys("bob", 1, 3)
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 1)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	// The archive has both holders of this key, at positions of another epoch.
	c.writer.requireCode("55000", "CALL domicile.erase_reused_key('people', 'eu', 2, 'current')")
	c.writer.requireCode("55000", "CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'former')")
	c.waitForErasure(3, "t|")
	require.Empty(t, scanForCanaries(t, c.getBackupPath(), "canary-alice-3"))
	for _, canary := range []string{"canary-alice-1", "canary-alice-2", "canary-bob-2"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
	c.writer.requireRows("NULL;canary-bob-2;canary-bob-3", "SELECT name FROM people WHERE home = 'eu' ORDER BY id")
}

func TestSuccessorAsksAboutTheHoldersThatFollowItsTime(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(ownerSchema)
	c.runCommand("backup", "--name", "main", "--continuous")
	c.reuseKeys("carol", 9)
	restoredTime := c.writer.readCommitTime()
	c.reuseKeys("alice", 1, 2, 3, 4)
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "main", "--until", restoredTime)
	c.reuseKeys("bob", 1, 2, 4, 5)
	c.writer.query("CALL domicile.erase('people', 'eu', 4)")
	// A writer of the earlier cluster has checked the ledger, and commits after the take-over.
	_, entry := c.openRepository("main")
	b, err := archive.Directory{Path: c.getBackupPath("eu"), Region: "eu"}.Open("main", entry.ID)
	require.NoError(t, err)
	defer b.Close()
	chain := b.OpenChain(0, entry.Stamp.Position.GetSeal())
	last, err := chain.ReadLast()
	require.NoError(t, err)
	c.runCommand("backup", "take-over")
	require.ErrorIs(t, chain.NewIncrement(last).Commit(), os.ErrExist)
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 1)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'both')")
	// Each of these keys has had one holder.
	for _, id := range []string{"3", "5", "9"} {
		c.writer.query("CALL domicile.erase('people', 'eu', " + id + ")")
	}
	waitUntil(t, "the backup is purged", func() bool {
		return len(scanForCanaries(t, c.getBackupPath(), "canary-alice-2", "canary-alice-3", "canary-carol-9")) == 0
	})
	for _, canary := range []string{"canary-alice-1", "canary-alice-4"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'former')")
	waitUntil(t, "the drill's erasure is answered", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "canary-alice-4")) == 0 })
}

func TestRemoteErasureChecksTheHolderThatItClears(t *testing.T) {
	t.Parallel()
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTZalenta, BackupDirectory: t.TempDir()})
	c.writer.query(ownerSchema)
	c.runCommand("backup", "--name", "main", "--continuous")
	c.reuseKeys("alice", 1, 2, 3)
	c.writer.query("DELETE FROM people WHERE home = 'eu'")
	c.waitUntilRestorable(c.writer.readCommitTime())
	foreign := connect(t, c.Cluster, "us-a")
	for _, id := range []string{"1", "2", "3"} {
		// The mirror in us lacks this insertion at the dry run.
		c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', " + id + ", 'bob')")
		foreign.requireCode("55000", "CALL domicile.erase('people', 'eu', "+id+")")
	}
	c.writer.requireRows("bob;bob;bob", "SELECT name FROM people WHERE home = 'eu'")
}

func TestInsertionInTheErasingTransactionKeepsTheSparedHolder(t *testing.T) {
	t.Parallel()
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir()})
	c.writer.query(ownerSchema)
	c.runCommand("backup", "--name", "main", "--continuous")
	c.reuseKeys("alice", 1, 2, 3, 4, 5)
	c.reuseKeys("bob", 1, 2, 3, 4)
	c.writer.query("DELETE FROM people WHERE home = 'eu'")
	c.waitUntilRestorable(c.writer.readCommitTime())
	const erase, insert = "CALL domicile.erase_reused_key('people', 'eu', %d, '%s');", "INSERT INTO people (home, id) VALUES ('eu', %[1]d);"
	c.writer.query(fmt.Sprintf(erase+insert, 1, "current"))
	c.writer.query(fmt.Sprintf(erase+insert, 2, "former"))
	connect(t, c.Cluster, "us-a").query(fmt.Sprintf(erase+insert, 3, "current"))
	for _, statement := range []string{"BEGIN", fmt.Sprintf(erase, 4, "former"), fmt.Sprintf(insert, 4), "COMMIT"} {
		c.writer.query(statement)
	}
	c.writer.query(fmt.Sprintf(insert, 5) + fmt.Sprintf(erase, 5, "current"))
	// The purge of a later erasure implies that of the earlier ones.
	c.reuseKeys("carol", 6)
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.writer.query("CALL domicile.erase('people', 'eu', 6)")
	waitUntil(t, "the backup is purged", func() bool {
		return len(scanForCanaries(t, c.getBackupPath(), "canary-bob-1", "canary-alice-2", "canary-bob-3", "canary-alice-4", "canary-carol-6")) == 0
	})
	for _, canary := range []string{"canary-alice-1", "canary-bob-2", "canary-alice-3", "canary-bob-4", "canary-alice-5"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
}

func TestSuccessorWithoutRowsSparesAnArchivedHolder(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(ownerSchema)
	c.runCommand("backup", "--name", "main", "--continuous")
	restoredTime := time.Now().Format(time.RFC3339Nano)
	c.writer.query("SELECT pg_sleep(1)")
	c.reuseKeys("alice", 1)
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "main", "--until", restoredTime, "--take-over")
	c.reuseKeys("bob", 1)
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	c.waitForErasure(1, "t|")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-alice-1"))
}

// The rows of profiles are older than its holder rows, since the table was a child of people.
func TestAnswerKeepsTheChangesOfAHolderWithoutAHolderRow(t *testing.T) {
	t.Parallel()
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	c.writer.query(ownerSchema)
	c.writer.query("CREATE TABLE profiles (home region, id bigint, bio personal.text, PRIMARY KEY (home, id), CONSTRAINT link FOREIGN KEY (home, id) REFERENCES people)")
	const insertProfile = "INSERT INTO people (home, id) VALUES ('eu', 1); INSERT INTO profiles VALUES ('eu', 1, '%s')"
	c.writer.query(fmt.Sprintf(insertProfile, "canary-alice"))
	c.runCommand("backup", "--name", "monday")
	c.writer.query("DELETE FROM profiles; DELETE FROM people")
	c.writer.query(fmt.Sprintf(insertProfile, "bob"))
	c.writer.query("ALTER TABLE profiles RENAME CONSTRAINT link TO link_not_data_subject")
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("UPDATE profiles SET bio = 'canary-bob'")
	c.reuseKeys("carol", 2)
	c.waitUntilRestorable(c.writer.readCommitTime())
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-alice"))
	c.writer.query("CALL domicile.erase_reused_key('profiles', 'eu', 1, 'backups:monday')")
	c.erase(2)
	waitUntil(t, "the backups are purged", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "canary-alice", "canary-carol")) == 0 })
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-bob"))
}

func TestErasureAsksAboutTheArchivedHoldersOfAWithdrawnLink(t *testing.T) {
	t.Parallel()
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	c.writer.query(ownerSchema)
	c.writer.query("CREATE TABLE profiles (home region, id bigint, bio personal.text, PRIMARY KEY (home, id), CONSTRAINT link FOREIGN KEY (home, id) REFERENCES people)")
	c.runCommand("backup", "--name", "main", "--continuous")
	const insertProfiles = "INSERT INTO people (home, id) VALUES ('eu', 1), ('eu', 2); INSERT INTO profiles VALUES ('eu', 1, 'canary-%s-1'), ('eu', 2, 'canary-%[1]s-2')"
	c.writer.query(fmt.Sprintf(insertProfiles, "alice"))
	c.writer.query("DELETE FROM profiles; DELETE FROM people")
	c.writer.query(fmt.Sprintf(insertProfiles, "bob"))
	c.writer.query("ALTER TABLE profiles RENAME CONSTRAINT link TO link_not_data_subject")
	c.writer.query("DELETE FROM profiles WHERE id = 2")
	c.writer.query("INSERT INTO profiles VALUES ('eu', 2, 'canary-carol-2')")
	c.waitUntilRestorable(c.writer.readCommitTime())
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-carol-2"))
	c.writer.requireCode("55000", "CALL domicile.erase('profiles', 'eu', 1)")
	c.writer.requireCode("55000", "CALL domicile.erase_reused_key('profiles', 'eu', 1, 'current')")
	c.writer.requireCode("55000", "CALL domicile.erase('profiles', 'eu', 2)")
	c.writer.query("CALL domicile.erase_reused_key('profiles', 'eu', 2, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('profiles', 'eu', 1, 'both')")
	waitUntil(t, "the backup is purged", func() bool {
		return len(scanForCanaries(t, c.getBackupPath(), "canary-alice-1", "canary-bob-1", "canary-carol-2")) == 0
	})
	for _, canary := range []string{"canary-alice-2", "canary-bob-2"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
}

// The full backup has alice under all keys. The continuous one lacks her under key 1, and has her and bob under keys 2 and 3.
func TestSuccessorKeepsTheChangesOfAKeyWithAnUnselectedHolder(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(ownerSchema)
	c.reuseKeys("alice", 1, 2, 3)
	c.runCommand("backup", "--name", "monday")
	c.writer.query("DELETE FROM people WHERE id = 1")
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("UPDATE people SET name = 'canary-alice-changed' WHERE id = 2")
	c.reuseKeys("bob", 1, 2, 3)
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "monday")
	c.writer.query("CALL domicile.erase('people', 'eu', 2)")
	require.Contains(t, c.runCommand("backup", "take-over"), "stays pending")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 1)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	waitUntil(t, "the backups are purged", func() bool {
		return len(scanForCanaries(t, c.getBackupPath(), "canary-alice-1", "canary-alice-2")) == 0
	})
	for _, canary := range []string{"canary-bob-1", "canary-bob-2", "canary-alice-changed"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}

	// No answer may acknowledge the drill's erasure while the changes have a value of alice.
	for _, answer := range []string{"current", "former"} {
		c.writer.requireCode("55000", "CALL domicile.erase_reused_key('people', 'eu', 2, '"+answer+"')")
	}
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'holders:')")
	require.Contains(t, c.runCommand("backup", "take-over"), "stays pending")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'both')")
	waitUntil(t, "all erasures are purged", func() bool {
		return c.writer.query("SELECT count(*) FROM domicile.erasures WHERE home = 'eu' AND purged_at IS NULL") == "0"
	})
	require.Empty(t, scanForCanaries(t, c.getBackupPath(), "canary-alice-changed", "canary-bob-2"))
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-bob-3"))
}

package knownissues

import (
	"os"
	"strings"

	"github.com/stretchr/testify/require"
)

const (
	insertTwoRiders = "INSERT INTO riders VALUES ('eu', 1, 'Ada'), ('eu', 2, 'Bob')"
	insertFirstCard = "INSERT INTO cards VALUES ('eu', 7, 1, '" + canary + "')"
)

// createCardTables returns a session of a database with two riders, and no cards.
func createCardTables(c *cluster) session {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL(insertTwoRiders)
	return s
}

func eraseAfterMoveWithoutSubjectKey(c *cluster) string {
	s := createCardTables(c)
	s.runSQL(declareCardOwner)
	s.runSQL("INSERT INTO cards VALUES ('eu', 7, 2, '" + canary + "')")
	name := c.createBackup()
	s.runSQL("ALTER TABLE cards RENAME CONSTRAINT cards_data_subject TO cards_not_data_subject")
	s.runSQL("UPDATE cards SET rider_id = 1, holder = lower(holder) WHERE home = 'eu' AND id = 7")
	s.runSQL("ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject")
	return probeBackupLeak(s, name, canary)
}

func eraseAfterDeletionFromReplacedChild(c *cluster) string {
	s := createCardTables(c)
	s.runSQL(insertFirstCard)
	name := c.createBackup()
	s.runSQL("DROP TABLE cards; " + strings.TrimSuffix(createCards, ")") + ", CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders)")
	s.runSQL(insertFirstCard)
	s.runSQL("DELETE FROM cards WHERE home = 'eu'")
	return probeBackupLeak(s, name, canary)
}

func eraseBothWithRenamedChild(c *cluster) string {
	s := createCardTables(c)
	s.runSQL(insertFirstCard)
	c.createBackup()
	s.runSQL("ALTER TABLE cards RENAME TO old_cards; " + createCards + ";" + declareCardOwner)
	s.runSQL(insertFirstCard)
	s.runSQL("CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
	if s.runSQL("SELECT count(holder) FROM old_cards WHERE home = 'eu'") != "0" {
		return "an erased value remains in the renamed table"
	}
	return ""
}

// probeLostKey runs prepare and formerInsert between two backups. It runs prepare and currentInsert
// after a restore of the first backup, and erases rider 1.
func probeLostKey(s session, prepare, formerInsert, currentInsert string) string {
	older := s.cluster.createBackup()
	s.runSQL(prepare)
	s.runSQL(formerInsert)
	newer := s.cluster.createBackup()
	successor := s.cluster.startSuccessor()
	successor.runCommand("restore", older, "--take-over", "--dir", successor.GetDirectory())
	restored := successor.openSession("eu")
	restored.runSQL(prepare)
	restored.runSQL(currentInsert)
	purgeFirstRider(restored)
	if !s.cluster.containsText(s.cluster.getBackupPath("eu", newer), "former holder") {
		return "the backup lost the value of a subject that was not erased"
	}
	return ""
}

func eraseOwnerOfReusedChildKey(c *cluster) string {
	s := createCardTables(c)
	s.runSQL(insertFirstCard)
	return probeLostKey(s, declareCardOwner, "INSERT INTO cards VALUES ('eu', 8, 2, 'former holder')", "INSERT INTO cards VALUES ('eu', 8, 1, 'other')")
}

func eraseAfterRecoverWithoutVolume(c *cluster) string {
	insertRiders(c.openSession("eu"))
	c.openSession("eu-c").runSQL("SELECT count(name) FROM riders WHERE home = 'eu'")
	c.waitForCheckpoints("eu-c")
	c.applyToNodes(c.Kill, "eu-c")
	name := c.createBackup()
	c.applyToNodes(c.Kill, "eu")
	require.NoError(c.t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	c.applyToNodes(c.Wipe, "eu-a", "eu-b")
	c.applyToNodes(c.Start, "eu")
	require.Empty(c.t, probeRecover(c, noCheckpointPattern))
	s := c.openSession("eu")
	s.runSQL("CALL domicile.erase('riders', 'eu', 1)")
	if pollCondition(setupTimeout, func() bool { return s.runSQL("SELECT count(purged_at) FROM domicile.erasures") != "0" }) &&
		c.containsText(c.getBackupPath("unmounted", name), canary+"-01") {
		return "an erased value remains in the backup"
	}
	return ""
}

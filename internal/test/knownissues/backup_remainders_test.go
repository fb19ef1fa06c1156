package knownissues

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

func eraseAfterDeclarationWithUnknownOwner(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL(createCards)
	c.runCommand("backup", "--name", "week", "--continuous")
	s.runSQL("INSERT INTO cards VALUES ('eu', 7, NULL, 'unowned')", "DELETE FROM cards WHERE home = 'eu'", declareCardOwner)
	if _, err := c.openSessionWithTimeout("eu", probeTimeout).trySQL(eraseFirstRider); getServerError(err).Code != "40003" {
		return describeRaceErrors("", err)
	}
	if pollCondition(purgeDeadline, func() bool { return s.runSQL("SELECT count(acknowledged_at) FROM domicile.erasures") != "0" }) {
		return ""
	}
	return "the erasure of a rider without cards is not acknowledged by the purge deadline"
}

func readLedgerAfterDeletionOfAllBackups(c *cluster) string {
	const erasureCount = 20
	s := c.openSession("eu")
	insertRiders(s)
	name := c.createBackup()
	for id := range erasureCount {
		s.runSQL(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id))
	}
	c.runCommand("backup", "delete", name)
	c.waitUntil("the erasures are purged", func() bool { return s.runSQL("SELECT bool_and(purged_at IS NOT NULL) FROM domicile.erasures") == "t" })
	path := c.getBackupPath("eu")
	lineages, err := repository.ListLineages(path)
	require.NoError(c.t, err)
	r := repository.Open(path, "", lineages[0], "")
	require.NoError(c.t, r.Refresh())
	if erasures, _ := r.ListOwnErasures(0); len(erasures) >= erasureCount {
		return "a new process keeps every erasure in memory"
	}
	return ""
}

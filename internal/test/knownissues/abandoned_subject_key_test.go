package knownissues

import (
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func eraseBeforeAbandonedSubjectKeyOfVersion4(c *cluster) string {
	c.applyToNodes(c.Wipe, "eu")
	require.NoError(c.t, c.Down())
	require.NoError(c.t, c.WithExecutable(devtest.BuildReleaseExecutable(c.t, "a83b7af")).Up(c.t.Context()))
	s := c.openSession("eu")
	s.runSQL(createRiders)
	c.runCommand("backup", "--name", "week", "--continuous")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada')")
	restoredPosition, isValid := txn.ParseToken(s.runSQL("SHOW domicile.session_token"))
	require.True(c.t, isValid)
	s.runSQL(createCards, "INSERT INTO cards VALUES ('eu', 7, 1, '"+canary+"')", declareCardOwner)
	s.runSQL("INSERT INTO riders VALUES ('eu', 2, 'written-last')")
	c.waitUntil("the archive has the last write", func() bool {
		result, err := audit.Scan([]string{c.getBackupPath("eu", "week")}, []string{"written-last"})
		require.NoError(c.t, err)
		return len(result.Paths[0]) > 0
	})

	s = c.startSuccessor("week", "--until", backup.FormatTime(restoredPosition.Time)).openSessionWithTimeout("eu", probeTimeout)
	if _, err := s.trySQL(eraseFirstRider); getServerError(err).Code == "40003" {
		return ""
	} else if err != nil {
		return err.Error()
	}
	if pollCondition(purgeDeadline, func() bool { return !c.isCanaryBackedUp("week") }) {
		return ""
	}
	return "an erased value remains in the backup"
}

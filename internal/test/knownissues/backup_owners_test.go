package knownissues

import (
	"os/exec"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// version2Region has only settings that v0.2 knows.
var version2Region = &devcluster.Settings{Regions: []string{"eu"}, PurgeDeadline: purgeDeadline}

func eraseKeyThatVersion2Reused(c *cluster) string {
	c.applyToNodes(c.Wipe, "eu")
	require.NoError(c.t, c.Down())
	released := devtest.BuildReleaseExecutable(c.t, "bd2cc5f")
	require.NoError(c.t, c.WithExecutable(released).Up(c.t.Context()))
	s := c.openSession("eu")
	s.runSQL(createRiders, "INSERT INTO riders VALUES ('eu', 1, '"+canary+"')")
	output, err := exec.CommandContext(c.t.Context(), released, "backup", "--name", "monday", "--dir", c.GetDirectory()).CombinedOutput()
	require.NoError(c.t, err, string(output))
	s.runSQL("DELETE FROM riders WHERE home = 'eu'", "INSERT INTO riders VALUES ('eu', 1, 'Bob')")
	require.NoError(c.t, c.Down())
	c.startAllNodes()
	c.waitUntil("the backup is converted", func() bool { return !c.containsText(c.getBackupPath("eu", "monday"), canary) })
	require.True(c.t, c.isCanaryBackedUp("monday"))
	if !c.tryEraseFirstRider() {
		return ""
	}
	c.waitUntil("the backup is purged", func() bool { return !c.isCanaryBackedUp("monday") })
	return "the backup has lost the value of an earlier holder"
}

// tryEraseFirstRider repeats the erasure until it is acknowledged. It returns false after 55000.
func (c *cluster) tryEraseFirstRider() bool {
	var err error
	s := c.openSession("eu")
	c.waitUntil("the erasure is acknowledged or refused", func() bool {
		_, err = s.trySQL(eraseFirstRider)
		return err == nil || getServerError(err).Code == "55000"
	})
	return err == nil
}

func eraseOwnerOfRekeyedRow(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders+";"+createCards,
		"CREATE TABLE charges (home region, card_id bigint, id int, memo personal.text, PRIMARY KEY (home, card_id, id), FOREIGN KEY (home, card_id) REFERENCES cards)",
		"INSERT INTO riders VALUES ('eu', 1), ('eu', 2); INSERT INTO cards VALUES ('eu', 7, 2); INSERT INTO charges VALUES ('eu', 7, 1, '"+canary+"')")
	name := c.createBackup()
	s.runSQL("UPDATE charges SET id = 2 WHERE home = 'eu'", "UPDATE cards SET rider_id = 1 WHERE home = 'eu'", declareCardOwner)
	require.True(c.t, c.tryEraseFirstRider())
	require.Equal(c.t, "t", s.runSQL("SELECT memo IS NULL FROM charges WHERE home = 'eu'"))
	if !pollCondition(purgeDeadline, func() bool { return !c.isCanaryBackedUp(name) }) {
		return "an erased value remains in the backup"
	}
	return ""
}

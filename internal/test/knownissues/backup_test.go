package knownissues

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/audit"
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
	require.True(c.t, c.isCanaryBackedUp(name), "the backup lacks the canary")
	return name
}

func (c *cluster) isCanaryBackedUp(backupName string) bool {
	result, err := audit.Scan([]string{c.getBackupPath("eu", backupName)}, []string{canary})
	require.NoError(c.t, err)
	return len(result.Paths[0]) > 0
}

func eraseOwnerBetweenBackupAndDeclaration(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'), ('eu', 2, 'Bob'); INSERT INTO cards VALUES ('eu', 7, 2, '" + canary + "')")
	name := c.createBackup()
	s.runSQL("UPDATE cards SET rider_id = 1 WHERE home = 'eu'")
	s.runSQL("UPDATE cards SET holder = 'newer' WHERE home = 'eu'")
	s.runSQL(declareCardOwner)
	s.runSQL("CALL domicile.erase('riders', 'eu', 1)")
	c.waitUntil("the erasure is purged", func() bool { return s.runSQL("SELECT count(purged_at) FROM domicile.erasures") != "0" })
	if c.isCanaryBackedUp(name) {
		return "an erased value remains in the backup"
	}
	return ""
}

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestRunningBackupKnowsTheOwnersOfItsRows(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.writer.query(`CREATE TABLE cards (home region, id bigint, person_id bigint, PRIMARY KEY (home, id),
			CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people);
		CREATE TABLE charges (home region, card_id bigint, id bigint, memo personal.text, PRIMARY KEY (home, card_id, id), FOREIGN KEY (home, card_id) REFERENCES cards)`)
	c.writer.query("INSERT INTO cards SELECT 'eu', -i, 0 FROM generate_series(1, 5000) i; INSERT INTO cards VALUES ('eu', 1, 1), ('eu', 2, 2)")
	c.writer.query("INSERT INTO charges VALUES ('eu', 1, 1, 'canary-1-memo'), ('eu', 2, 1, 'canary-2-memo')")
	waitForCheckpoints(t, c.Cluster, 2)
	// The backup needs over an hour to reach the last cards, and the end of the test kills the command.
	go c.tryCommand("backup", "--name", "slow", "--max-rows-per-second", "1") //nolint:errcheck // it never succeeds
	waitUntil(t, "the backup has its position", func() bool {
		paths, _ := filepath.Glob(c.getBackupPath("eu", "slow", "catalog"))
		return paths != nil
	})
	c.writer.query("DELETE FROM charges WHERE home = 'eu'; DELETE FROM cards WHERE home = 'eu' AND id = 2; UPDATE cards SET person_id = 2 WHERE home = 'eu' AND id = 1")
	c.erase(2)
	c.waitForErasure(2, "t|")
	segmentPaths, err := filepath.Glob(c.getBackupPath("eu", "slow", "rows-*"))
	require.NoError(t, err)
	keptCount := 0
	for _, path := range segmentPaths {
		require.Empty(t, scanForCanaries(t, path, "canary-2-memo"))
		keptCount += len(scanForCanaries(t, path, "canary-1-memo"))
	}
	require.Equal(t, 1, keptCount)
}

func TestRunningBackupWritesNestedOwnerRowsOfOtherNodes(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, BackupDirectory: t.TempDir()})
	c.purgeCluster = createPurgeSchema(t, c.Cluster)
	c.insertPerson(1)
	c.writer.query(`CREATE TABLE accounts (home region, id bigint, person_id bigint, PRIMARY KEY (home, id),
			CONSTRAINT accounts_data_subject FOREIGN KEY (home, person_id) REFERENCES people);
		CREATE TABLE cards (home region, id bigint, account_id bigint, token personal.text, PRIMARY KEY (home, id),
			CONSTRAINT cards_data_subject FOREIGN KEY (home, account_id) REFERENCES accounts)`)
	c.writer.query("INSERT INTO accounts SELECT 'eu', i, (i > 0)::int FROM generate_series(-20000, 40) i")
	c.writer.query("INSERT INTO cards SELECT 'eu', 100 + i, i, 'canary-1-token' FROM generate_series(1, 40) i")
	waitForCheckpoints(t, c.Cluster, 2)
	// The backup needs over an hour to reach the last accounts, and the end of the test kills the command.
	go c.tryCommand("backup", "--name", "slow", "--max-rows-per-second", "1") //nolint:errcheck // it never succeeds
	waitUntil(t, "the backup has its position", func() bool {
		paths, _ := filepath.Glob(c.getBackupPath("eu", "slow", "catalog"))
		return paths != nil
	})
	c.erase(1)
	c.waitForErasure(1, "t|")
	segmentPaths, err := filepath.Glob(c.getBackupPath("eu", "slow", "rows-*"))
	require.NoError(t, err)
	for _, path := range segmentPaths {
		require.Empty(t, scanForCanaries(t, path, "canary-1-token"))
	}
}

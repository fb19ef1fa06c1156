package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/server/status"
)

func (c backupCluster) readClusterStatus(nodeName string) (cluster status.Cluster) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.GetNode(nodeName).HTTPURL+"/status", nil)
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer func() { _ = response.Body.Close() }()
	require.NoError(c.t, json.NewDecoder(response.Body).Decode(&cluster))
	return cluster
}

// The snapshots hold the move in phase Switched. Rows 1 to 20 change before the switch, 21 to 40 after it, and 41 to 60 are erased.
func TestGrowthGivesNoFalseAlarmAndKeepsOpenSnapshots(t *testing.T) {
	t.Parallel()
	c := startGrowthCluster(t, "eu")
	c.writer.query("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO users (home, id) SELECT 'eu', id FROM generate_series(1, 60) id")
	c.writer.query("UPDATE users SET name = 'first' WHERE home = 'eu'")
	added, err := c.AddNode(newProgressContext(t), "eu-a", true)
	require.NoError(t, err)
	require.Empty(t, c.readClusterStatus("eu-a-1").Warnings)
	_, err = c.Kill(added)
	require.NoError(t, err)
	require.Contains(t, strings.Join(c.readClusterStatus("eu-a-1").Warnings, "\n"), added+": this spare gives no answer")
	err = c.Restart(newProgressContext(t), added)
	require.NoError(t, err)

	// In zone eu-a, the new owner is another process.
	reader, remoteReader := connect(t, c.Cluster, "eu-b-1"), connect(t, c.Cluster, "eu-a-1")
	for _, session := range []client{reader, remoteReader} {
		session.query("BEGIN READ ONLY")
		session.query("SELECT count(*) FROM users WHERE home = 'eu'")
	}
	c.writer.query("UPDATE users SET name = 'before' WHERE home = 'eu' AND id <= 20")
	var growth errgroup.Group
	ctx := newProgressContext(t)
	growth.Go(func() error {
		_, err := c.AddNode(ctx, added, false)
		return err
	})
	unusedCount := 0
	for ; c.countPhaseEntries(placement.Switched) == 0; time.Sleep(10 * time.Millisecond) {
		require.NoError(t, ctx.Err())
		cluster := c.readClusterStatus("eu-a-1")
		require.NotContains(t, strings.Join(cluster.Problems, "\n"), "no quorum")
		if slices.ContainsFunc(cluster.Nodes, func(node status.Node) bool { return node.IsUnused }) {
			unusedCount++
		}
	}
	require.Positive(t, unusedCount)
	c.writer.query("CREATE TABLE after_switch (id bigint PRIMARY KEY)") // Its era follows that of the switch.
	c.writer.query("UPDATE users SET name = 'after' WHERE home = 'eu' AND id BETWEEN 11 AND 30")
	c.writer.query("DELETE FROM users WHERE home = 'eu' AND id BETWEEN 31 AND 40")
	c.writer.query("DO $$ BEGIN FOR id IN 41..60 LOOP CALL domicile.erase('users', 'eu', id); END LOOP; END $$")
	reader.requireRows(strings.Repeat("first;", 39)+"first", "SELECT name FROM users WHERE home = 'eu' AND id <= 40")
	requireErased := func(reader client) {
		for id := 41; id <= 60; id++ {
			reader.query("SAVEPOINT erased")
			_, err := reader.tryQuery(fmt.Sprintf("SELECT name FROM users WHERE home = 'eu' AND id = %d", id))
			require.Contains(t, []string{"40001", "72000"}, getCode(err), id)
			reader.query("ROLLBACK TO erased")
		}
	}
	requireErased(reader)
	// After its restart, the new owner has only the newest versions, whose values do not show the erasure.
	c.writer.query("UPDATE users SET name = 'renewed' WHERE home = 'eu' AND id > 40")
	time.Sleep(3 * time.Second) // The new owner collects replaced versions in the background.
	_, err = c.Stop(added)
	require.NoError(t, err)
	require.NoError(t, c.Restart(newProgressContext(t), added))
	requireErased(remoteReader)
	remoteReader.query("ROLLBACK")
	reader.query("ROLLBACK")
	require.NoError(t, growth.Wait())
	require.False(t, slices.ContainsFunc(c.readClusterStatus("eu-a-1").Nodes, func(node status.Node) bool { return node.IsUnused }))
}

// Rows 1 to 40 are deleted before the switch. Subjects 21 to 30 are erased before it, and 31 to 40 after it.
func TestSnapshotReadsRowsThatWereDeletedBeforeASwitch(t *testing.T) {
	t.Parallel()
	c := startGrowthCluster(t, "eu")
	c.writer.query("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO users SELECT 'eu', id, 'first' FROM generate_series(1, 40) id")
	added, err := c.AddNode(newProgressContext(t), "eu-a", true)
	require.NoError(t, err)
	readers := []client{connect(t, c.Cluster, "eu-b-1"), connect(t, c.Cluster, "eu-a-1")}
	for _, reader := range readers {
		reader.query("BEGIN READ ONLY")
		reader.requireRows("40", "SELECT count(*) FROM users WHERE home = 'eu'")
	}
	eraseUsers := func(firstID int) {
		c.writer.query(fmt.Sprintf("DO $$ BEGIN FOR id IN %d..%d LOOP CALL domicile.erase('users', 'eu', id); END LOOP; END $$", firstID, firstID+9))
	}
	c.writer.query("DELETE FROM users WHERE home = 'eu'")
	eraseUsers(21)
	var growth errgroup.Group
	ctx := newProgressContext(t)
	growth.Go(func() error {
		_, err := c.AddNode(ctx, added, false)
		return err
	})
	waitUntil(t, "the buckets have switched", func() bool { return c.countPhaseEntries(placement.Switched) > 0 })
	c.writer.query("CREATE TABLE after_switch (id bigint PRIMARY KEY)") // Its era follows that of the switch.
	eraseUsers(31)
	for _, reader := range readers {
		reader.requireRows(strings.Repeat("first;", 19)+"first", "SELECT name FROM users WHERE home = 'eu' AND id <= 20")
		for id := 21; id <= 40; id++ {
			reader.query("SAVEPOINT erased")
			_, err := reader.tryQuery(fmt.Sprintf("SELECT name FROM users WHERE home = 'eu' AND id = %d", id))
			require.Contains(t, []string{"40001", "72000"}, getCode(err), id)
			reader.query("ROLLBACK TO erased")
		}
	}
	for _, reader := range readers {
		reader.query("ROLLBACK")
	}
	require.NoError(t, growth.Wait())
}

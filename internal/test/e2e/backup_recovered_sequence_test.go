package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSequenceSkipsTheValuesOfABackupAfterRecover(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.writer.query("CREATE TABLE tickets (id serial PRIMARY KEY, note text)")
	connect(t, c.Cluster, "eu-c").query("INSERT INTO tickets (note) VALUES ('kept')")
	waitForCheckpoints(t, c.Cluster, 2)
	applyFault(t, c.Kill, "eu-c")
	waitUntil(t, "the other zones lead the logs", func() bool {
		_, err := c.writer.tryQuery("INSERT INTO tickets (note) SELECT 'lost' FROM generate_series(1, 20)")
		return err == nil
	})
	last := c.writer.query("SELECT max(id) FROM tickets")
	c.runCommand("backup", "--name", "nightly")
	applyFault(t, c.Kill, "eu")
	applyFault(t, c.Wipe, "eu-a")
	applyFault(t, c.Wipe, "eu-b")
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "The longest copy of partition 0 of eu is on eu-c-1")
	session := connect(t, c.Cluster, "eu-c")
	waitUntil(t, "the sequence is available", func() bool {
		_, err := session.tryQuery("INSERT INTO tickets (note) VALUES ('new')")
		return err == nil
	})
	require.Equal(t, "t", session.query("SELECT min(id) > "+last+" FROM tickets WHERE note = 'new'"))
}

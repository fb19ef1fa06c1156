package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPurgedAtCoversCopiesAndDroppedColumns(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu")

	// The client sends back what it has read, after the purge was reported.
	erased, old := c.insertPerson(1), connect(t, c.Cluster, "eu-b")
	old.query("BEGIN")
	name := old.query("SELECT name FROM people WHERE home = 'eu' AND id = 1")
	old.query("INSERT INTO notes VALUES ('eu', 0, 1, '" + name + "')")
	c.erase(1)
	c.waitForErasure(1, "t|")
	old.requireCode("40001", "COMMIT")
	c.requirePurged(erased, euZones...)

	// A statement computes a copy, and is sequenced long after the erasure.
	erased = c.insertPerson(2)
	const sleepDuration = 8 * time.Second
	startedAt, copyErrors := time.Now(), make(chan error, 1)
	go func() {
		_, err := old.tryQuery(fmt.Sprintf(`UPDATE people SET name = name || '!' WHERE home = 'eu' AND id = 2;
			SELECT pg_advisory_lock(1); SELECT pg_sleep(%d)`, int(sleepDuration.Seconds())))
		copyErrors <- err
	}()
	waitUntil(t, "the statement has read the value", func() bool {
		return c.writer.query("SELECT CASE WHEN pg_try_advisory_lock(1) THEN pg_advisory_unlock(1) ELSE false END") == "f"
	})
	c.erase(2)
	c.waitForErasure(2, "t|")
	require.Greater(t, time.Since(startedAt), sleepDuration)
	require.Equal(t, "23502", getCode(<-copyErrors), "the retry finds the erased name")
	c.requirePurged(erased, euZones...)

	// Without its foreign key the erasure does not reach the table, whose rewrite comes to this subject last.
	c.insertPerson(3)
	c.writer.query("UPDATE notes SET body = body || repeat('x', 20000) WHERE home = 'eu' AND person_id = 3") // The sweep omits so large a row.
	for batch := range 8 {
		c.writer.query(fmt.Sprintf("INSERT INTO notes SELECT 'eu', 0, %d + i, NULL FROM generate_series(1, 5000) i", 10+5000*batch))
	}
	// Each of the rewrite's 80 steps now takes a round trip of at least 120 ms.
	for _, zone := range euZones[:2] {
		require.NoError(t, c.Delay(t.Context(), zone, 60*time.Millisecond))
	}
	c.writer.query("ALTER TABLE notes DROP COLUMN body; ALTER TABLE notes DROP CONSTRAINT notes_home_person_id_fkey")
	c.erase(3)
	c.waitForErasure(3, "t|")
	c.requirePurged([]string{"canary-3-note"}, euZones...)
}

// The source has sent the subject's rows when it is erased, and the slow link keeps the transfer going.
func TestErasureDuringASnapshotTransferReachesTheReceiver(t *testing.T) {
	t.Parallel()
	const faultyNode = "eu-c-1"
	c := startPurgeCluster(t, "eu")
	erased := c.insertPerson(1)
	c.writer.query("CREATE TABLE filler (home region, id bigint, padding text, PRIMARY KEY (home, id))")
	for batch := range 8 {
		c.writer.query(fmt.Sprintf("INSERT INTO filler SELECT 'eu', %d + i, repeat('x', 50000) FROM generate_series(1, 100) i", 100*batch))
	}
	c.erase(9)
	c.waitForErasure(9, "t|")
	applyFault(t, c.Wipe, faultyNode)
	require.NoError(t, c.Delay(t.Context(), faultyNode, 100*time.Millisecond))
	applyFault(t, c.Start, faultyNode)
	waitUntil(t, "the receiver has the values", func() bool { return len(c.findCanaries(faultyNode, erased[2])) > 0 })
	c.erase(1)
	require.Zero(t, readMetric(t, c.GetNode(faultyNode), snapshotMetric), "the transfer must still be running")
	c.waitForErasure(1, "t|")
	require.Positive(t, readMetric(t, c.GetNode(faultyNode), snapshotMetric))
	c.requirePurged(erased, euZones...)
}

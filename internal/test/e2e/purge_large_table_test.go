package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPurgeDoesNotWaitForThePassOverADroppedColumn(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu")
	erased, kept := c.insertPerson(1), c.insertPerson(2, euZones...)
	for batch := range 10 {
		c.writer.query(fmt.Sprintf("INSERT INTO notes SELECT 'eu', 0, %d + i, NULL FROM generate_series(1, 20000) i", 20000*batch))
	}
	// The pass comes to both subjects last, after 400 steps of at least 120 ms.
	for _, zone := range euZones[:2] {
		require.NoError(t, c.Delay(t.Context(), zone, 60*time.Millisecond))
	}
	c.writer.query("ALTER TABLE notes DROP COLUMN body")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requirePurged(erased, euZones...)
	for _, zone := range euZones {
		waitUntil(t, zone+" has purged the note of a subject that is not erased", func() bool { return len(c.findCanaries(zone, kept[2])) == 0 })
	}

	// Without its link the table delays erasures for as long as the pass runs, which shows that it has not ended.
	c.writer.query("ALTER TABLE notes DROP CONSTRAINT notes_home_person_id_fkey")
	c.erase(2)
	var pendingNodes string
	waitUntil(t, "the erasure waits for no node", func() bool {
		pendingNodes = c.writer.query("SELECT pending_nodes FROM domicile.erasures WHERE subject_id = '2'")
		return !strings.Contains(pendingNodes, "eu-")
	})
	require.Equal(t, "table:notes", pendingNodes)
}

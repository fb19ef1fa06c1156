package knownissues

import (
	"fmt"
	"os"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"
)

func eraseLargeSubject(c *cluster) string {
	const rowCount, batchSize = 40000, 500
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL(`CREATE TABLE trips (home region, rider_id bigint, id int, address personal.text, route text, phone personal.text,
		PRIMARY KEY (home, rider_id, id), UNIQUE (home, phone), FOREIGN KEY (home, rider_id) REFERENCES riders)`)
	for id := 0; id < rowCount; id += batchSize {
		s.runSQL(fmt.Sprintf("INSERT INTO trips SELECT 'eu', 1, g, 'address', repeat('x', 10000) FROM generate_series(%d, %d) g", id+1, id+batchSize))
	}
	return s.probeSQL("CALL domicile.erase('riders', 'eu', 1)")
}

// eu-b has no client, so only the replay uses its memory.
func replayLargeInsert(c *cluster) string {
	s := c.openSession("eu-a")
	s.runSQL("CREATE TABLE samples (a int PRIMARY KEY, b int, c int, d int, e int)")
	s.runSQL("INSERT INTO samples VALUES " + formatList("(%d,1,1,1,1)", ",", 90000))
	replica := c.openSession("eu-b")
	replica.continueSession(s)
	replica.runSQL("SELECT b FROM samples WHERE a = 1")
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetNode("eu-b").PID))
	require.NoError(c.t, err)
	match := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)
	require.NotNil(c.t, match, "eu-b has exited")
	peakKiB, err := strconv.Atoi(string(match[1]))
	require.NoError(c.t, err)
	c.t.Logf("peak resident size of eu-b: %d MiB", peakKiB>>10)
	if peakMiB := peakKiB >> 10; peakMiB > c.GetSettings().MemoryMiB {
		return fmt.Sprintf("the replica used %d MiB with memory_mib %d", peakMiB, c.GetSettings().MemoryMiB)
	}
	return ""
}

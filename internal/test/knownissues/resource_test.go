package knownissues

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// probePeakMemory returns a violation if the resident size of eu-a has exceeded 1.5 times memory_mib.
func probePeakMemory(c *cluster) string {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetNode("eu-a").PID))
	require.NoError(c.t, err)
	match := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)
	require.NotNil(c.t, match, "eu-a has exited")
	peakKiB, err := strconv.Atoi(string(match[1]))
	require.NoError(c.t, err)
	c.t.Logf("peak resident size of eu-a: %d MiB", peakKiB>>10)
	if peakMiB := peakKiB >> 10; peakMiB > memoryMiB*3/2 {
		return fmt.Sprintf("the node used %d MiB with memory_mib %d", peakMiB, memoryMiB)
	}
	return ""
}

func restartNodeBehindGlobalLog(c *cluster) string {
	s := c.openSession("eu-b")
	s.runSQL("CREATE TABLE global.documents (id int PRIMARY KEY, body text); INSERT INTO global.documents SELECT generate_series(1, 8)")
	c.applyToNodes(c.Kill, "eu-a")
	for version := range 99 {
		c.waitUntil("the history of global tables is below its bound", func() bool {
			violation := s.probeSQL(fmt.Sprintf("UPDATE global.documents SET body = repeat('%02d' || id, 333333)", version))
			require.Regexp(c.t, `^(53200|$)`, violation)
			return violation == ""
		})
	}
	c.startAllNodes()
	return probePeakMemory(c)
}

func rewriteFourWideRows(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE albums (id int PRIMARY KEY, title text, " + formatList("picture_%d personal.text", ",", 18) + ")")
	for id := range 4 {
		s.runSQL(fmt.Sprintf("INSERT INTO albums VALUES (%d, 'old', %s)", id, formatList("repeat('%02d', 500000)", ",", 18)))
	}
	abroad := c.openSession("us")
	abroad.continueSession(s)
	switch violation := abroad.probeSQL("UPDATE albums SET title = 'new'"); {
	case violation == "":
		return "a write of 72 MB passed the limit of 64 MiB"
	case strings.HasPrefix(violation, "54000"):
		return ""
	default:
		return violation
	}
}

func eraseLargeSubject(c *cluster) string {
	const rowCount, batchSize = 40000, 500
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL(`CREATE TABLE trips (home region, rider_id bigint, id int, address personal.text, route text,
		PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)`)
	for id := 0; id < rowCount; id += batchSize {
		s.runSQL(fmt.Sprintf("INSERT INTO trips SELECT 'eu', 1, g, 'address', repeat('x', 10000) FROM generate_series(%d, %d) g", id+1, id+batchSize))
	}
	return s.probeSQL("CALL domicile.erase('riders', 'eu', 1)")
}

func writeDuringLargeMigration(c *cluster) string {
	eu, us := insertRidersInEveryHome(c), c.openSession("us")
	us.continueSession(eu)
	us.runSQL(formatUpdate("us"))
	var maxLatency time.Duration
	stop := repeatInBackground(func() {
		startedAt := time.Now()
		_, _ = us.trySQL(formatUpdate("us"))
		maxLatency = max(maxLatency, time.Since(startedAt))
	})
	violation := eu.probeSQL(formatList("CREATE TABLE table_%d (id int PRIMARY KEY, name personal.text)", ";", 1300))
	stop()
	if violation == "" && maxLatency > time.Second {
		return fmt.Sprintf("a local write in another region took %v", maxLatency)
	}
	return violation
}

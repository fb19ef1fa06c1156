package knownissues

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

// readPeakMemoryMiB returns the highest resident size that the node has had.
func readPeakMemoryMiB(c *cluster, selector string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetNode(selector).PID))
	require.NoError(c.t, err)
	match := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)
	require.NotNil(c.t, match, "%s has exited", selector)
	peakKiB, err := strconv.Atoi(string(match[1]))
	require.NoError(c.t, err)
	c.t.Logf("peak resident size of %s: %d MiB", selector, peakKiB>>10)
	return peakKiB >> 10
}

func restartNodeBehindGlobalLog(c *cluster) string {
	const versionCount = 125
	s := c.openSession("eu-b")
	s.runSQL("CREATE TABLE global.documents (id int PRIMARY KEY, version int, body text); INSERT INTO global.documents SELECT generate_series(1, 8), 0")
	s.runSQL("CREATE TABLE readings (home region, id bigint, version int, PRIMARY KEY (home, id))")
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	for _, route := range []struct{ zone, home string }{{"eu-b", "eu"}, {"eu-b", "br"}, {"us-b", "world"}, {"us-b", "us"}, {"br-b", "br"}} {
		writer := c.openSession(route.zone)
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
				// The writes only give the homes records to replay, so their errors are irrelevant.
				_ = writer.Exec(ctx, fmt.Sprintf("INSERT INTO readings SELECT '%s', %d, version FROM global.documents WHERE id = 1", route.home, time.Now().UnixNano())).Close()
			}
		})
	}
	c.applyToNodes(c.Pause, "eu-c")
	c.applyToNodes(c.Kill, "us-c")
	for version := 1; version <= versionCount; version++ {
		c.waitUntil("the update of global.documents commits", func() bool {
			_, err := s.trySQL(fmt.Sprintf("UPDATE global.documents SET version = %d, body = repeat('%03[1]d' || id, 250000)", version))
			return err == nil
		})
	}
	c.applyToNodes(c.Resume, "eu-c")
	c.startAllNodes()
	peakMiB := 0
	for _, selector := range []string{"eu-c", "us-c"} {
		reader := c.openSession(selector)
		c.waitUntil(selector+" has replayed the last update", func() bool {
			version, err := reader.trySQL("SELECT min(version) FROM global.documents")
			return err == nil && version == strconv.Itoa(versionCount)
		})
		peakMiB = max(peakMiB, readPeakMemoryMiB(c, selector))
	}
	if peakMiB > memoryMiB*3/2 {
		return fmt.Sprintf("the node used %d MiB with memory_mib %d", peakMiB, memoryMiB)
	}
	return ""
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

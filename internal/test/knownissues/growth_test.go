package knownissues

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

// startAddingNode adds a node to eu-a in the background. The context ends with that operation, which stop cancels.
func (c *cluster) startAddingNode() (ctx context.Context, stop func()) {
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	var group sync.WaitGroup
	group.Go(func() {
		defer cancel()
		_, err := c.AddNode(ctx, "eu-a", false)
		c.t.Logf("the addition got %v", err)
	})
	return ctx, func() {
		cancel()
		group.Wait()
	}
}

// waitForSwitch returns within milliseconds of the switch of buckets in eu.
func (c *cluster) waitForSwitch() {
	c.t.Helper()
	logFile := c.GetNode("eu-a-1").LogFile
	for deadline := time.Now().Add(setupTimeout); !c.containsText(logFile, "switched"); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting for the switch")
	}
}

// The transactions in doubt read a shared column of the riders. So the riders can be erased, and an old owner retains them.
func eraseRowsReadInDoubtAtSwitch(c *cluster) string {
	const writerCount = 8
	s := insertRidersInEveryHome(c)
	var writers sync.WaitGroup
	ctx, stopWriters := context.WithCancel(c.t.Context())
	defer writers.Wait()
	defer stopWriters()
	var writeErrors [writerCount]error
	for i := range writerCount {
		writer := c.openSessionWithTimeout("eu", probeTimeout)
		request := fmt.Sprintf(`INSERT INTO riders (home, id, state) SELECT 'us', %d, max(state) FROM riders WHERE home = 'eu' AND id IN (%s)
			ON CONFLICT (home, id) DO UPDATE SET state = excluded.state`, 100+i, formatList("%d", ",", riderCount))
		writers.Go(func() {
			for ctx.Err() == nil {
				_, writeErrors[i] = writer.trySQL(request)
			}
		})
	}
	_, stopAddition := c.startAddingNode()
	defer stopAddition()
	c.waitForSwitch()
	c.isolateNodes("eu")
	stopWriters()
	writers.Wait()
	s.runSQL("SET statement_timeout = '10s'")
	if describeRaceErrors("40003", writeErrors[:]...) == "" {
		c.t.Logf("no transaction is in doubt: the writes got %v", writeErrors)
		return ""
	}
	if _, err := s.trySQL(formatList("CALL domicile.erase('riders', 'eu', %d)", ";", riderCount)); err != nil {
		return describeRaceErrors("", err)
	}
	return probePurge(c, "eu-a-1", canary)
}

func readUpdatedPersonalValueAcrossSwitch(c *cluster) string {
	writer, reader := c.openSession("eu"), c.openSession("eu")
	insertRiders(writer)
	startedAt := time.Now()
	reader.runSQL("BEGIN READ ONLY", "SELECT count(*) FROM riders WHERE home = 'eu'")
	_, stopAddition := c.startAddingNode()
	defer stopAddition()
	c.waitForSwitch()
	time.Sleep(2 * time.Second) // The era of the switch begins.
	writer.runSQL("UPDATE riders SET name = 'newer' WHERE home = 'eu'")
	_, err := reader.trySQL("SELECT name FROM riders WHERE home = 'eu'", "ROLLBACK")
	if time.Since(startedAt) > 50*time.Second {
		return "" // The snapshot may have expired.
	}
	return describeRaceErrors("72000", err)
}

// readStatus returns the body of /status at the node of selector.
func (c *cluster) readStatus(selector string) string {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.GetNode(selector).HTTPURL+"/status", nil)
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

func readStatusWhileNodeIsAdded(c *cluster) string {
	s := c.openSessionWithTimeout("eu-a-1", probeTimeout)
	insertRiders(c.openSession("eu-a-1"))
	require.NoError(c.t, c.DelaySyncs(c.t.Context(), "eu", 100*time.Millisecond))
	addition, stopAddition := c.startAddingNode()
	defer stopAddition()
	for ; addition.Err() == nil; time.Sleep(pollInterval) {
		if strings.Contains(c.readStatus("eu-a-1"), "no quorum") {
			if _, err := s.trySQL("UPDATE riders SET state = 'busy' WHERE home = 'eu'"); err == nil {
				return "the status reports no quorum while all rows are writable"
			}
		}
	}
	return ""
}

func readStatusWithTwoZonesDown(c *cluster) string {
	c.applyToNodes(c.Kill, "eu-b", "eu-c")
	if pollCondition(probeTimeout, func() bool { return strings.Contains(c.readStatus("eu-a"), "no quorum") }) {
		return ""
	}
	if !strings.Contains(c.readStatus("eu-a"), "reaches no other zone") {
		return ""
	}
	return "the status does not report the lost quorum"
}

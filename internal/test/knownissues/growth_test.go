package knownissues

import (
	"context"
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

func readDeletedRowAcrossSwitch(c *cluster) string {
	writer, reader := c.openSession("eu"), c.openSession("eu")
	insertRiders(writer)
	startedAt := time.Now()
	reader.runSQL("BEGIN READ ONLY", "SELECT count(*) FROM riders WHERE home = 'eu'")
	writer.runSQL("DELETE FROM riders WHERE home = 'eu'")
	_, stopAddition := c.startAddingNode()
	defer stopAddition()
	c.waitForSwitch()
	time.Sleep(2 * time.Second) // The era of the switch begins.
	_, err := reader.trySQL("SELECT name FROM riders WHERE home = 'eu'", "ROLLBACK")
	if time.Since(startedAt) > 50*time.Second {
		return "" // The snapshot may have expired.
	}
	return describeRaceErrors("72000", err)
}

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After the heal, the node receives 20 MB of batches whose seals are still older than its longest permitted absence.
func TestReturningNodeIsNotHealthyBeforeItsPurge(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu")
	c.writer.query("CREATE TABLE documents (home region, id int, body text, PRIMARY KEY (home, id))")
	node, erased := c.GetNode("eu-c-1"), c.insertPerson(1, euZones...)
	require.NoError(t, c.Cut(t.Context(), node.Name, ""))
	c.erase(1)
	for id := range 100 {
		c.writer.query(fmt.Sprintf("INSERT INTO documents VALUES ('eu', %d, '%s')", id, strings.Repeat("x", 200_000)))
	}
	time.Sleep(purgeDeadline / 2)
	require.NoError(t, c.Heal(t.Context()))
	for ctx := newProgressContext(t); getHealthStatus(t, node) != http.StatusOK; {
		require.NoError(t, ctx.Err())
	}
	c.requirePurged(erased, node.Name)
}

package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/admission"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Many clients send an increment that is expensive to execute to a node with one core.
func TestOverloadIsRefusedBeforeSequencingAndEndsWithTheLoad(t *testing.T) {
	const clientCount, minRefusedCount = 4 * admission.MinConcurrency, 50
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}, Environment: []string{"GOMAXPROCS=1"}})
	observer := connect(t, cluster, "eu")
	observer.query(schema)
	observer.query("INSERT INTO accounts VALUES ('eu', 1, 0)")
	var connections []client
	for range clientCount {
		connections = append(connections, connect(t, cluster, "eu"))
	}
	var committedCount, refusedCount atomic.Int64
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for _, c := range connections {
		clients.Go(func() {
			for refusedCount.Load() < minRefusedCount && t.Context().Err() == nil {
				_, err := c.tryQuery("UPDATE accounts SET balance = balance + (SELECT min(n) FROM generate_series(1, 20000) n) WHERE home = 'eu' AND id = 1")
				if getCode(err) == "53000" {
					refusedCount.Add(1)
				} else if getCode(err) != "55R01" && assert.NoError(t, err) {
					committedCount.Add(1)
				}
			}
		})
	}
	waitUntil(t, "the excess is refused", func() bool { return refusedCount.Load() >= minRefusedCount })
	clients.Wait()

	node := cluster.GetNode("eu")
	require.EqualValues(t, refusedCount.Load(), readMetric(t, node, "domicile_overload_refusals_total"))
	waitUntil(t, "the limit is removed", func() bool { return readMetric(t, node, "domicile_admission_limit") == admission.NoLimit })
	observer.requireRows(fmt.Sprint(committedCount.Load()), "SELECT balance FROM accounts")
}

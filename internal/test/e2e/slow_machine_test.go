package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/admission"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Every commit waits for a slow disk in another zone, while the gateway's own node is idle.
func TestWaitingForSlowPeersIsNoOverload(t *testing.T) {
	requireNoRefusal(t, func(cluster *devtest.Cluster) {
		for _, zone := range []string{"eu-b", "eu-c"} {
			require.NoError(t, cluster.DelaySyncs(t.Context(), zone, 150*time.Millisecond))
		}
	})
}

func TestWaitingForSlowLinksIsNoOverload(t *testing.T) {
	requireNoRefusal(t, func(cluster *devtest.Cluster) {
		require.NoError(t, cluster.Delay(t.Context(), "eu-a", 120*time.Millisecond))
	})
}

// requireNoRefusal runs many writers at eu-a after addFault.
func requireNoRefusal(t *testing.T, addFault func(*devtest.Cluster)) {
	const clientCount, writeCount = 2 * admission.MinConcurrency, 12
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	observer := connect(t, cluster, "eu-a")
	observer.query(schema)
	var connections []client
	for range clientCount {
		connections = append(connections, connect(t, cluster, "eu-a"))
	}
	addFault(cluster)
	var clients sync.WaitGroup
	for clientIndex, c := range connections {
		clients.Go(func() {
			for i := range writeCount {
				if _, err := c.tryQuery(fmt.Sprintf("INSERT INTO accounts VALUES ('eu', %d, 0)", clientIndex*writeCount+i)); !assert.NoError(t, err) {
					return
				}
			}
		})
	}
	clients.Wait()
	observer.requireRows(fmt.Sprint(clientCount*writeCount), "SELECT count(*) FROM accounts")
}

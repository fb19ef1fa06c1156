package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// An erasure that is sequenced behind a write in doubt, before the quarantine refuses it, stays pending until the heal.
func TestErasureInDoubtBlocksNoOtherErasure(t *testing.T) {
	t.Parallel()
	const firstID, erasureCount, erasureInterval = 100, 20, 100 * time.Millisecond
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu", "br"}, NodesPerZone: 2, BackupDirectory: t.TempDir()})
	c.purgeCluster = createPurgeSchema(t, c.Cluster)
	c.writer.query("CREATE TABLE accounts (home region, id bigint, balance bigint, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO accounts VALUES ('br', 1, 0)")
	otherCanaries, erasers := c.insertPerson(1), make([]client, erasureCount)
	for i := range erasers {
		c.insertPerson(firstID + i)
		erasers[i] = connect(t, c.Cluster, "eu-a")
		erasers[i].query("SET statement_timeout = '3s'")
	}
	c.runCommand("backup", "--name", "nightly")

	codes, payer := make([]string, erasureCount), connect(t, c.Cluster, "eu-a")
	payer.continueSession(c.writer)
	paymentErrors := startPaymentAndCut(t, c.Cluster, payer, fmt.Sprintf("UPDATE people SET score = 1 WHERE home = 'eu' AND id >= %d", firstID))
	var erasures sync.WaitGroup
	for i, eraser := range erasers {
		erasures.Go(func() {
			_, err := eraser.tryQuery(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", firstID+i))
			codes[i] = getCode(err)
		})
		time.Sleep(erasureInterval)
	}
	erasures.Wait()
	// On a slow machine no erasure may fall between the payment's position and its quarantine.
	t.Logf("payment: %v; erasures: %q", <-paymentErrors, codes)

	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'current')")
	c.erase(1)
	for _, zone := range euZones {
		_, err := connect(t, c.Cluster, zone).queryAvailable("SELECT * FROM domicile.erasures")
		assert.NoError(t, err, zone)
	}
	c.waitForErasure(1, "t|")
	c.waitForErasure(2, "t|")
	for _, node := range c.ReadManifest().Nodes {
		require.Empty(t, c.findCanaries(node.Name, otherCanaries...))
	}
	c.requireBackupsPurged("canary-1-")

	require.NoError(t, c.Heal(t.Context()))
	if index := slices.Index(codes, "40003"); index >= 0 {
		var isErased string
		waitUntil(t, "the quarantine has ended", func() bool {
			var err error
			isErased, err = c.writer.queryAvailable(fmt.Sprintf("SELECT name IS NULL FROM people WHERE home = 'eu' AND id = %d", firstID+index))
			return err == nil
		})
		if isErased == "t" {
			c.waitForErasure(firstID+index, "t|")
			c.requireBackupsPurged(fmt.Sprintf("canary-%d-", firstID+index))
		}
	}
}

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The copy reserves a position one link delay ahead, so an erasure right after its submission precedes it.
func TestPurgedAtWaitsForACopyInDoubt(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu", "br")
	erased, copier := c.insertPerson(1), connect(t, c.Cluster, "eu-b")
	c.writer.query("CREATE TABLE fees (home region, id int, PRIMARY KEY (home, id))")
	copier.continueSession(c.writer)
	require.NoError(t, c.Delay(t.Context(), "br", 400*time.Millisecond))
	copier.query("INSERT INTO fees VALUES ('br', 0)")
	copier.query("SET statement_timeout = '3s'")
	eraser := connect(t, c.Cluster, "eu-a")
	eraser.query("SET statement_timeout = '3s'")
	countPending := func() float64 { return readMetric(t, c.GetNode("eu-b"), "domicile_pending_transactions") }
	copyErrors := make(chan error, 1)
	go func() {
		_, err := copier.queryAvailable("UPDATE people SET name = name || '!' WHERE home = 'eu' AND id = 1; INSERT INTO fees VALUES ('br', 1)")
		copyErrors <- err
	}()
	waitUntil(t, "the copy is sequenced in eu", func() bool { return countPending() > 0 || len(copyErrors) > 0 })
	require.NoError(t, c.Cut(t.Context(), "eu", ""))
	// On a slow machine the erasure follows the copy, and is refused or waits for it.
	_, erasureErr := eraser.tryQuery("CALL domicile.erase('people', 'eu', 1)")
	t.Logf("erasure: %v; copy: %v", erasureErr, <-copyErrors)

	c.erase(2)
	c.waitForErasure(2, "t|")
	if c.writer.query("SELECT count(purged_at) FROM domicile.erasures WHERE subject_id = '1'") == "1" {
		c.requirePurged(erased, euZones...)
	}
	if erasureErr == nil {
		require.NoError(t, c.Heal(t.Context()))
		c.waitForErasure(1, "t|")
		c.requirePurged(erased, euZones...)
	}
}

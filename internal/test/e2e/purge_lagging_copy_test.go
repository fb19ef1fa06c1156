package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The write reads a value on a node that has yet to receive its erasure, and sleeps until the other nodes have purged that.
func TestPurgedAtWaitsForACopyFromALaggingNode(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu")
	erased, copier := c.insertPerson(1, "eu-c"), connect(t, c.Cluster, "eu-c")
	c.writer.query(`CREATE PROCEDURE copy_note() LANGUAGE plpgsql AS $$ BEGIN
		PERFORM pg_sleep(3);
		UPDATE notes SET body = lower(body) WHERE home = 'eu' AND person_id = 1 AND body IS NOT NULL;
		IF FOUND THEN PERFORM pg_sleep(7); END IF;
	END $$`)
	copier.continueSession(c.writer)
	copier.query("SET statement_timeout = '60s'")
	copyErrors, healAt := make(chan error, 1), time.Now().Add(3500*time.Millisecond)
	go func() {
		_, err := copier.tryQuery("CALL copy_note()")
		copyErrors <- err
	}()
	time.Sleep(300 * time.Millisecond) // The call confirms its era.
	require.NoError(t, c.Cut(t.Context(), "eu-c", ""))
	c.erase(1)
	time.Sleep(time.Until(healAt))
	require.NoError(t, c.Heal(t.Context()))

	c.waitForErasure(1, "t|")
	for isPolling := true; isPolling; time.Sleep(100 * time.Millisecond) {
		isPolling = len(copyErrors) == 0
		c.requirePurged(erased, "eu-a")
	}
	t.Logf("the copy got %v", <-copyErrors)
	c.requirePurged(erased, euZones...)
}

package e2e

import (
	"fmt"
	"testing"
	"time"
)

func TestPurgedAtWaitsForADeferredCallThatHasReadTheValue(t *testing.T) {
	t.Parallel()
	const sleepSeconds = 8
	c := startPurgeCluster(t, "eu")
	erased := c.insertPerson(1)
	c.writer.query(`CREATE PROCEDURE copy_note() LANGUAGE plpgsql AS $$ DECLARE seconds bigint; BEGIN
		SELECT score INTO seconds FROM people WHERE home = 'eu' AND id = 0;
		UPDATE notes SET body = lower(body) WHERE home = 'eu' AND person_id = 1;
		PERFORM pg_advisory_lock(seconds);
		PERFORM pg_sleep(seconds);
	END $$`)
	setSleep := func(seconds int) {
		c.writer.query(fmt.Sprintf("UPDATE people SET score = %d WHERE home = 'eu' AND id = 0", seconds))
	}
	observeSleep := func(seconds int) bool {
		for deadline := time.Now().Add(sleepSeconds * time.Second); time.Now().Before(deadline); {
			if c.writer.query(fmt.Sprintf("SELECT CASE WHEN pg_try_advisory_lock(%d) THEN pg_advisory_unlock(%[1]d) ELSE false END", seconds)) == "f" {
				return true
			}
			time.Sleep(100 * time.Millisecond)
		}
		return false
	}
	// The first dry run only selects the queue. The record has the values of the second.
	waitUntil(t, "the second dry run has read the value", func() bool {
		setSleep(2)
		c.writer.query("CALL domicile.defer('copy_note')")
		if !observeSleep(2) {
			return false
		}
		setSleep(sleepSeconds)
		return observeSleep(sleepSeconds)
	})
	loggedBefore := time.Now().Add((sleepSeconds + 1) * time.Second)
	c.erase(1)
	c.waitForErasure(1, "t|")
	for isPolling := true; isPolling; time.Sleep(100 * time.Millisecond) {
		isPolling = time.Now().Before(loggedBefore)
		c.requirePurged(erased, "eu-a")
	}
}

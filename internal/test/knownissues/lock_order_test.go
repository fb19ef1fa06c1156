package knownissues

import (
	"cmp"
	"time"
)

func lockRowThenAdvisoryKeyInRoutine(c *cluster) string {
	holder, waiter := c.openSession("eu"), c.openSession("eu")
	holder.runSQL(`CREATE TABLE ordered_jobs (home region, id int, PRIMARY KEY (home, id));
		CREATE FUNCTION take_ordered_job() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			PERFORM FROM ordered_jobs WHERE home = 'eu' AND id = 1 FOR UPDATE; PERFORM pg_advisory_xact_lock(15620); END $$`,
		"INSERT INTO ordered_jobs VALUES ('eu', 1)")
	waiter.continueSession(holder)
	holder.runSQL("BEGIN", "SELECT id FROM ordered_jobs WHERE home = 'eu' AND id = 1 FOR UPDATE")
	waiterError := make(chan error, 1)
	go func() {
		_, err := waiter.trySQL("BEGIN", "SELECT take_ordered_job()")
		_, _ = waiter.trySQL("ROLLBACK")
		waiterError <- err
	}()
	// Without the bug, the waiter takes no advisory lock while the holder has the row.
	observer := c.openSession("eu")
	pollCondition(5*time.Second, func() bool { return observer.runSQL("SELECT pg_try_advisory_xact_lock(15620)") == "f" })
	_, err := holder.trySQL("SELECT pg_advisory_xact_lock(15620)")
	_, _ = holder.trySQL("ROLLBACK")
	return describeError(cmp.Or(err, <-waiterError))
}

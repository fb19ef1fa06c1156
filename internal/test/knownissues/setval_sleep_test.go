package knownissues

func sleepAfterSetvalAndUnlock(c *cluster) string {
	sleeper, waiter := c.openSession("eu"), c.openSession("eu")
	sleeper.runSQL("CREATE TABLE seeded_orders (id serial)")
	sleeperError := make(chan error, 1)
	go func() {
		_, err := sleeper.trySQL(`INSERT INTO seeded_orders SELECT count(*) FROM seeded_orders;
			SELECT pg_advisory_lock(4964), setval('seeded_orders_id_seq', 5), pg_advisory_unlock(4964);
			SELECT pg_advisory_xact_lock(4965), pg_sleep(6)`)
		sleeperError <- err
	}()
	c.waitUntil("the transaction sleeps", func() bool { return waiter.runSQL("SELECT pg_try_advisory_xact_lock(4965)") == "f" })
	_, err := waiter.trySQL("SET lock_timeout = '2s'; SELECT pg_advisory_xact_lock(4964)")
	c.t.Logf("the sleeping transaction: %v", <-sleeperError)
	return describeError(err)
}

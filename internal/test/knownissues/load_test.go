package knownissues

// tryAcrossWrites runs a PL/pgSQL statement. Another session commits writes between its dry run and its position.
func (c *cluster) tryAcrossWrites(statement string, writes ...string) error {
	s, competitor := c.openSession("eu-a"), c.openSession("eu-a")
	competitor.runSQL("SELECT pg_advisory_lock(1)")
	result := make(chan error, 1)
	go func() {
		_, err := s.trySQL("DO $$ BEGIN " + statement + `;
			PERFORM (SELECT 1 FROM generate_series(1, 10000) WHERE pg_try_advisory_xact_lock(2) LIMIT 1), pg_advisory_xact_lock(1); END $$`)
		result <- err
	}()
	c.waitUntil("the dry run has reached its last statement", func() bool { return competitor.runSQL("SELECT pg_try_advisory_xact_lock(2)") == "f" })
	competitor.runSQL(writes...)
	competitor.runSQL("SELECT pg_advisory_unlock(1)")
	return <-result
}

// If the gateway repeats the dry run after the other writes, the update correctly gets 54000. So the case has several attempts.
func growValuesUnderBulkUpdate(c *cluster) string {
	const update, load = "UPDATE albums SET visits = 1", "UPDATE albums SET picture = repeat('x', 1000000) || id WHERE "
	const maxAttemptCount = 5
	s := c.openSession("eu")
	for range maxAttemptCount {
		s.runSQL("CREATE TABLE albums (id int PRIMARY KEY, visits int, picture personal.text)")
		s.runSQL("INSERT INTO albums SELECT g, 0 FROM generate_series(1, 80) g")
		err := c.tryAcrossWrites(update, load+"id <= 40", load+"id > 40")
		if err == nil {
			return "the update commits, and its repetition gets " + s.probeSQL(update, "54000")
		}
		c.t.Logf("the update failed: %v", err)
		s.runSQL("DROP TABLE albums")
	}
	return ""
}

func writeGlobalTableThroughLongCut(c *cluster) (violation string) {
	const updateCount = 25
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE global.documents (id int PRIMARY KEY, version int, body text)")
	s.runSQL("INSERT INTO global.documents VALUES (1, 0, repeat('x', 4000000))")
	c.isolateNodes("br")
	for i := 0; i < updateCount && violation == ""; i++ {
		violation = s.probeSQL("UPDATE global.documents SET version = version + 1", "53200")
	}
	return violation
}

package knownissues

import "cmp"

func waitAfterSetvalInMigration(c *cluster) string {
	migrator, holder := c.openSession("eu"), c.openSession("eu")
	holder.runSQL("SELECT pg_advisory_lock(4962)")
	migrationError := make(chan error, 1)
	go func() {
		_, err := migrator.trySQL(`CREATE TABLE seeded_tickets (id serial); INSERT INTO seeded_tickets VALUES (5);
			SELECT pg_advisory_lock(4961), setval('seeded_tickets_id_seq', 5), pg_advisory_unlock(4961);
			SELECT pg_advisory_xact_lock(4963), pg_advisory_xact_lock(4962)`)
		migrationError <- err
	}()
	c.waitUntil("the migration waits for its last lock", func() bool { return holder.runSQL("SELECT pg_try_advisory_xact_lock(4963)") == "f" })
	_, err := holder.trySQL("SELECT pg_advisory_xact_lock(4961)")
	holder.runSQL("SELECT pg_advisory_unlock(4962)")
	return describeError(cmp.Or(err, <-migrationError))
}

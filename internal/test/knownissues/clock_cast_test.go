package knownissues

import "time"

func updateRowThatViolatesCheckOnClock(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE vouchers (id int PRIMARY KEY, note text, expires timestamp CHECK (expires > ('now'::text)::timestamp))")
	s.runSQL("INSERT INTO vouchers VALUES (1, NULL, localtimestamp + interval '1 s')")
	time.Sleep(2 * time.Second)
	if _, err := s.trySQL("UPDATE vouchers SET note = 'used' WHERE id = 1"); err != nil {
		return describeRaceErrors("", err)
	}
	return "the update commits"
}

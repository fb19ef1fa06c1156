package knownissues

import "time"

func drawWithTokenOfCutOffSetval(c *cluster) string {
	const load = "INSERT INTO tickets VALUES ('eu', 5000000000); SELECT setval('tickets_id_seq', 5000000000)"
	reader, us := c.openSession("eu"), c.openSession("us")
	reader.runSQL("CREATE TABLE tickets (home region, id bigserial, PRIMARY KEY (home, id))")
	us.continueSession(reader)
	us.runSQL("SELECT nextval('tickets_id_seq')")
	loader := c.openSessionWithTimeout("eu", 2*time.Second)
	c.isolateNodes("eu")
	_, loadError := loader.trySQL(load)
	if rowCount, err := reader.trySQL("SET statement_timeout = '10s'", "SELECT count(*) FROM tickets WHERE home = 'eu'"); rowCount != "1" {
		return describeRaceErrors("", loadError, err)
	}
	us.continueSession(reader)
	isBelow, err := us.trySQL("SET statement_timeout = '10s'", "SELECT nextval('tickets_id_seq') <= 5000000000")
	if isBelow == "t" {
		return "us draws below a setval that the session has read"
	}
	return describeRaceErrors("", err)
}

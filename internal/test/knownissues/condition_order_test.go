package knownissues

func callWritingRoutineBeforeInlinedFunction(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(`CREATE TABLE even_charges (id int PRIMARY KEY);
		CREATE FUNCTION is_even(k int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT k % 2 = 0';
		CREATE FUNCTION try_charge(k int) RETURNS bool LANGUAGE plpgsql AS
			'BEGIN INSERT INTO even_charges VALUES (k) ON CONFLICT DO NOTHING; RETURN true; END'`)
	s.runSQL("CREATE TABLE even_invoices (id int PRIMARY KEY, status text)")
	s.runSQL("INSERT INTO even_invoices SELECT generate_series(1, 4) ON CONFLICT DO NOTHING")
	s.runSQL("UPDATE even_invoices SET status = 'paid' WHERE try_charge(id) AND is_even(id)")
	if count := s.runSQL("SELECT count(*) FROM even_charges"); count != "2" {
		return "charged " + count + " rows, expected 2"
	}
	return ""
}

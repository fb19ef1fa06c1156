package knownissues

func createTriggerFunctionForSharedColumn(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders, "CREATE TABLE products (id int PRIMARY KEY, name text)")
	return s.probeSQL("CREATE FUNCTION check_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.name = 'untitled' THEN RETURN NULL; END IF; RETURN NEW; END $$")
}

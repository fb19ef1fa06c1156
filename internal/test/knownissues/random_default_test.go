package knownissues

import (
	"cmp"
	"strings"
)

func storeRandomDefaultFromErrorDetail(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE holders (home region, id serial, code personal.text, PRIMARY KEY (home, id))")
	s.runSQL("CREATE TABLE samples (id serial PRIMARY KEY, v int DEFAULT (random() * 1000)::int)")
	s.runSQL(`CREATE FUNCTION get_detail() RETURNS text LANGUAGE plpgsql AS $$ DECLARE t text; BEGIN
		BEGIN INSERT INTO samples (id) VALUES (NULL); EXCEPTION WHEN others THEN GET STACKED DIAGNOSTICS t = pg_exception_detail; END;
		RETURN t; END $$`)
	violation := s.probeSQL("INSERT INTO holders (home, code) VALUES ('eu', get_detail())")
	if strings.HasPrefix(violation, "42501") {
		return ""
	}
	return cmp.Or(violation, "a shared random value became personal")
}

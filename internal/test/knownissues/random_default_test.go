package knownissues

import (
	"cmp"
	"strings"
)

func storeRandomDefaultFromErrorMessage(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE holders (home region, id serial, code personal.text, PRIMARY KEY (home, id))")
	s.runSQL("CREATE TABLE samples (id serial PRIMARY KEY, v int DEFAULT gen_random_uuid()::text::int)")
	s.runSQL(`CREATE FUNCTION get_message() RETURNS text LANGUAGE plpgsql AS $$ DECLARE t text; BEGIN
		BEGIN INSERT INTO samples (id) VALUES (1); EXCEPTION WHEN others THEN t := SQLERRM; END;
		RETURN t; END $$`)
	violation := s.probeSQL("INSERT INTO holders (home, code) VALUES ('eu', get_message())")
	if strings.HasPrefix(violation, "42501") {
		return ""
	}
	return cmp.Or(violation, "a shared random value became personal")
}

package knownissues

import (
	"cmp"
	"strings"
)

func storeRandomDefaultFromErrorMessage(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE message_holders (home region, id serial, code personal.text, PRIMARY KEY (home, id))")
	s.runSQL("CREATE TABLE failing_defaults (id int PRIMARY KEY, v int DEFAULT gen_random_uuid()::text::int)")
	s.runSQL(`CREATE FUNCTION get_default_error() RETURNS text LANGUAGE plpgsql AS $$ DECLARE t text; BEGIN
		BEGIN INSERT INTO failing_defaults (id) VALUES (1); EXCEPTION WHEN others THEN t := SQLERRM; END;
		RETURN t; END $$`)
	violation := s.probeSQL("INSERT INTO message_holders (home, code) VALUES ('eu', get_default_error())")
	if strings.HasPrefix(violation, "42501") {
		return ""
	}
	return cmp.Or(violation, "a shared random value became personal")
}

package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLiteralOfTriggerFunctionIsCheckedBeforeItIsLogged(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE riders (home region, id int, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE products (id int PRIMARY KEY, name text, price int); CREATE TABLE events (kind text, detail jsonb)`)
	formatDefinition := func(statements string) string {
		return "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + statements + "; RETURN NEW; END $$"
	}
	for _, script := range []string{
		formatDefinition("NEW.name := 'canary'"),
		formatDefinition(`IF old."name" = 'canary' THEN RETURN NULL; END IF`),
		formatDefinition("DECLARE v text := 'canary'; BEGIN NEW.name := v; END"),
		formatDefinition("RAISE NOTICE '%', NEW.name; NEW.name := 'canary'"),
		formatDefinition("UPDATE riders SET name = 'canary' WHERE id = NEW.price"),
		formatDefinition("NEW.name := 'canary'") + ";" + formatDefinition("NULL") + "; CREATE TRIGGER t BEFORE INSERT ON riders FOR EACH ROW EXECUTE FUNCTION f()",
		formatDefinition("NEW.phone := 'canary'") + "; ALTER TABLE riders ADD phone personal.text",
	} {
		assert.Contains(t, d.executeScript(script), "ERROR 42501", script)
	}
	for _, script := range []string{
		formatDefinition("IF NEW.name = '' THEN NEW.price := 0; END IF"),
		formatDefinition("INSERT INTO events VALUES ('change', to_jsonb(NEW))"),
		formatDefinition("INSERT INTO events VALUES (TG_OP, jsonb_build_object('table', TG_TABLE_NAME, 'row', to_jsonb(NEW) - 'password'))"),
		formatDefinition("IF TG_OP = 'UPDATE' THEN NEW.name := lower(NEW.name); END IF"),
		formatDefinition("NEW.future_column := 'value'"),
		formatDefinition("NEW.name := 'unnamed'") + "; CREATE TRIGGER t BEFORE INSERT ON products FOR EACH ROW EXECUTE FUNCTION f()",
		formatDefinition("NEW.name := 'untitled'"),
	} {
		d.mustExecute(script)
	}
}

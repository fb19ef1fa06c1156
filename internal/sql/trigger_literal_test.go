package sql

import (
	"strings"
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
		formatDefinition("NEW.name := NEW.id || 'canary'"),
		formatDefinition("IF concat(OLD.id, 'canary') = NEW.name THEN RETURN NULL; END IF"),
		formatDefinition("DECLARE id text := 'canary'; BEGIN NEW.name := id; END"),
		formatDefinition("NEW.phone := 'canary'") + "; ALTER TABLE riders ADD phone personal.text",
	} {
		assert.Contains(t, d.executeScript(script), "ERROR 42501", script)
	}
	for _, script := range []string{
		formatDefinition("IF NEW.name = '' THEN NEW.price := 0; END IF"),
		formatDefinition("INSERT INTO events VALUES ('change', to_jsonb(NEW))"),
		formatDefinition("INSERT INTO events VALUES (TG_OP, jsonb_build_object('table', TG_TABLE_NAME, 'row', to_jsonb(NEW) - 'password'))"),
		formatDefinition("IF TG_OP = 'UPDATE' THEN NEW.name := lower(NEW.name); END IF"),
		formatDefinition("IF NEW.name = '' OR NEW.name LIKE '% %' THEN RETURN NULL; END IF"),
		formatDefinition("NEW.future_column := 'value'"),
		formatDefinition("NEW.name := 'unnamed'") + "; CREATE TRIGGER t BEFORE INSERT ON products FOR EACH ROW EXECUTE FUNCTION f()",
		formatDefinition("NEW.name := 'untitled'"),
	} {
		d.mustExecute(script)
	}
}

func TestUncheckedBodyIsCheckedWithTheTablesOfItsTransaction(t *testing.T) {
	const createCouriers = "; CREATE TABLE couriers (id int PRIMARY KEY, name personal.text, state text)"
	for _, script := range []string{
		"CREATE PROCEDURE p() LANGUAGE sql AS $$ UPDATE couriers SET name = 'Ada' $$" + createCouriers,
		"CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS $$ BEGIN DELETE FROM missing; UPDATE couriers SET name = 'Ada'; END $$" + createCouriers,
		"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.name := 'Ada'; RETURN NEW; END $$" + createCouriers,
	} {
		d := newTestDatabase(t)
		d.settings = buildDumpSettings("")
		assert.Contains(t, d.executeScript(script), "ERROR 42501", script)
		d.mustExecute(strings.ReplaceAll(script, "personal.", ""))
		// All regions of a dump's cluster have stored its bodies.
		d = newTestDatabase(t)
		d.settings = buildDumpSettings("public, domicile_dump")
		d.mustExecute(script)
	}
}

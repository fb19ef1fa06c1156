package difftest

import (
	_ "embed"
	"fmt"
)

//go:embed testdata/migrations.sql
var migrationsSQL string

// compareMigrations stays in one region, whose sequences then give PostgreSQL's values.
func compareMigrations(c *comparison) {
	c.compareLines(migrationsSQL)
	c.requireCoverage("23502", "23503", "23505", "23514", "25P02", "3B001", "428C9")
}

// In these, %[1]s and %[2]s are columns that may not exist, and %[3]d is a small number.
var (
	schemaChangeTemplates = []string{
		"ALTER TABLE evolving ADD COLUMN %[1]s int",
		"ALTER TABLE evolving ADD COLUMN %[1]s int NOT NULL DEFAULT %[3]d",
		"ALTER TABLE evolving DROP COLUMN %[1]s",
		"ALTER TABLE evolving RENAME %[1]s TO %[2]s",
		"ALTER TABLE evolving ALTER %[1]s SET DEFAULT %[3]d",
		"ALTER TABLE evolving ALTER %[1]s SET NOT NULL",
		"ALTER TABLE evolving ALTER %[1]s DROP NOT NULL",
		"ALTER TABLE evolving ADD CONSTRAINT evolving_rule CHECK (%[1]s <> %[3]d)",
		"ALTER TABLE evolving ADD CONSTRAINT evolving_rule UNIQUE (home, %[1]s)",
		"ALTER TABLE evolving DROP CONSTRAINT IF EXISTS evolving_rule",
		"CREATE INDEX ON evolving (home, %[1]s)",
	}
	evolvingRowTemplates = []string{
		"INSERT INTO evolving (home, id) VALUES ('eu', %[3]d), ('br', %[3]d) ON CONFLICT (home, id) DO NOTHING",
		"UPDATE evolving SET %[1]s = id + %[3]d WHERE id %% 2 = 0",
		"UPDATE evolving SET %[1]s = %[1]s + 1 WHERE home = 'br' AND id = %[3]d",
		"DELETE FROM evolving WHERE home = 'eu' AND id = %[3]d",
		"SELECT id FROM evolving WHERE home = 'br' AND %[1]s = %[3]d",
	}
)

// compareSchemaChanges runs random transactions of DDL and rows, in which a failed statement is rolled
// back alone. Each starts with a read, so that a constraint is validated when it is added.
func compareSchemaChanges(c *comparison) {
	b := newBuilder(9)
	generate := func(templates []string) request {
		columns := []string{"a", "b", "c"}
		text := fmt.Sprintf(selectOne(b, templates...)+"%.0[1]s%.0[2]s -- %[3]d", selectOne(b, columns...), selectOne(b, columns...), selectOne(b, 1, 2, 3, 4, 5))
		return newSimpleRequest(text)
	}
	c.runSetup("CREATE TABLE evolving (home region, id int, a int, PRIMARY KEY (home, id))")
	for range 15 * *scale {
		c.moveSession(selectOne(b, regions...))
		c.compare(generate(schemaChangeTemplates))
		c.runSetup("BEGIN; SELECT * FROM evolving")
		for range 8 {
			c.runSetup("SAVEPOINT step")
			if outcome := c.compare(generate(selectOne(b, schemaChangeTemplates, evolvingRowTemplates))); outcome.errorCode != "" || selectOne(b, true, false, false, false) {
				c.runSetup("ROLLBACK TO step")
			}
		}
		c.runSetup(selectOne(b, "COMMIT", "COMMIT", "ROLLBACK"))
		c.compare(newSimpleRequest("SELECT * FROM evolving"))
	}
	c.requireCoverage("42701", "42703")
}

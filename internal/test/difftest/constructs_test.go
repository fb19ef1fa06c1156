package difftest

import (
	_ "embed"
	"strings"
)

//go:embed testdata/constructs.sql
var constructsSQL string

// compareConstructs runs the schema of constructsSQL, and then each line after "-- templates" as a template.
func compareConstructs(c *comparison) {
	b := newBuilder(7)
	schema, templates, _ := strings.Cut(constructsSQL, "-- templates\n")
	for statement := range strings.SplitSeq(strings.TrimSpace(schema), ";\n") {
		c.runSetup(statement)
	}
	for range 3 * *scale {
		c.moveSession(selectOne(b, regions...))
		for template := range strings.Lines(templates) {
			if template = strings.TrimSpace(template); template != "" && !strings.HasPrefix(template, "--") {
				c.compare(b.buildRequest(b.newTemplateGenerator(template)))
			}
		}
	}
	// The statements before one that does not compile have results, and are rolled back.
	for _, script := range []string{
		"SELECT 1; SELECT missing",
		"INSERT INTO nodes (home, id) VALUES ('eu', 500) RETURNING id; SELECT count(*) FROM nodes; SELECT missing; SELECT 2",
		"INSERT INTO nodes (home, id) VALUES ('eu', 500); INSERT INTO nodes (home, id) VALUES ('eu', 500); SELECT missing",
		"UPDATE nodes SET weight = 0 WHERE home = 'eu'; SELECT 'x'::integer",
		"CREATE TABLE unfinished (id int PRIMARY KEY); SELECT 1; SELECT missing FROM unfinished",
		"CREATE TABLE unfinished (id int PRIMARY KEY); CREATE TABLE unfinished (id int PRIMARY KEY)",
		"SELECT to_regclass('unfinished'), count(*), sum(weight) FROM nodes",
	} {
		c.compare(newSimpleRequest(script))
	}
	c.requireCoverage("22P02", "22014", "42P19", "42P20", "42P01", "42803", "42804", "42883")
}

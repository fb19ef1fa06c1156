package difftest

import (
	_ "embed"
	"fmt"
)

//go:embed testdata/routines.sql
var routinesSQL string

var routineCallTemplates = []string{
	"SELECT classify_number({int4})",
	"SELECT name_number({int4})",
	"SELECT convert_values({numeric}, {text})",
	"SELECT run_loops({int4})",
	"SELECT compute_factorial({int4})",
	"SELECT * FROM divide_integers({int4}, {int4})",
	// The cast avoids the binary format of a record, in which Domicile labels every integer field as bigint.
	"SELECT divide_integers({int4}, 3)::text",
	"SELECT scale_number({numeric}, 2), scale_number({int4}, factor => {=int4})",
	"SELECT omit_return({int4})",
	"SELECT raise_messages({int4}, {text})",
	"SELECT find_stock({=region}, {int4})",
	"SELECT find_only_stock({=region}, {int4})",
	"SELECT * FROM list_stock({=region}, {int2}) " + orderedSuffix,
	"SELECT list_running_totals({=region}) " + orderedSuffix,
	"SELECT s.id, classify_number(s.quantity), t FROM stock s JOIN list_running_totals({=region}) t ON t > s.quantity WHERE s.home = {=region}",
	"SELECT move_stock({=region}, {=int2}, {int4})",
	"SELECT move_stock({=region}, {=int2}, 30)",
	"CALL ship_stock({=region}, {=region}, {=int2}, {=int2}, NULL)",
	"CALL compact_moves({=region}, NULL)",
	"SELECT ship_and_compact({=region}, {=region}, {=int2})",
	"SELECT relabel_stock({=region}, {int4}, {=text})",
	"UPDATE stock SET label = left(classify_number(quantity), 8) WHERE home = {=region} RETURNING id, label",
	"DO $$ BEGIN PERFORM move_stock('br', 1, 2); RAISE NOTICE 'raised %', run_loops(3); END $$",
}

func compareRoutines(c *comparison) {
	b := newBuilder(4)
	c.runSetup(routinesSQL)
	for _, home := range regions {
		c.runSetup(fmt.Sprintf("INSERT INTO stock VALUES ('%[1]s', 0, 8, NULL), ('%[1]s', 1, 25, 'bolts'), ('%[1]s', 2, 45, 'nuts')", home))
	}
	for range 12 * *scale {
		c.moveSession(selectOne(b, regions...))
		for _, template := range routineCallTemplates {
			c.compare(b.buildRequest(b.newTemplateGenerator(template)))
		}
		c.compare(b.buildRequest(b.newTemplateGenerator("SELECT move_stock({=region}, 2, 1)"), b.newTemplateGenerator(selectOne(b, routineCallTemplates...))))
		c.compare(newSimpleRequest("SELECT * FROM stock; SELECT * FROM stock_moves"))
	}
	// These do not compile, so each is sent alone.
	c.compare(b.buildRequest(b.newTemplateGenerator("SELECT classify_number({text})")))
	c.compare(b.buildRequest(b.newTemplateGenerator("CALL classify_number(1)")))
	c.requireCoverage("2F005", "23514", "42809", "42883")
}

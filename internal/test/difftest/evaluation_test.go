package difftest

import _ "embed"

//go:embed testdata/evaluation.sql
var evaluationSQL string

// compareEvaluation checks when and how often expressions are evaluated, and what they see. It stays in one
// region, whose sequences then give PostgreSQL's values.
func compareEvaluation(c *comparison) {
	c.compareLines(evaluationSQL)
	c.requireCoverage("22012", "22023", "25006", "42P19", "42P20", "55000")
}

//go:embed testdata/unfetched_rows.sql
var unfetchedRowsSQL string

// compareUnfetchedRows checks that volatile calls run only for the rows that PostgreSQL computes.
func compareUnfetchedRows(c *comparison) { c.compareLines(unfetchedRowsSQL) }

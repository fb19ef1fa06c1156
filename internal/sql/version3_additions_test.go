package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/parser"
)

// The expected outcomes were recorded with release v0.3.
func TestVersion3LacksStatisticsAndTemplates(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	setVersion := func(program []byte) []byte { return append([]byte{3}, program[1:]...) }
	for text, expected := range map[string]string{
		"SELECT count(*) FROM pg_roles WHERE rolname LIKE 'pg%'":           "> 0",
		"DROP ROLE IF EXISTS pg_monitor":                                   "does not exist, skipping",
		"SELECT has_table_privilege('pg_monitor', 'pg_class', 'SELECT')":   "ERROR 42704",
		"SELECT count(*) FROM pg_class WHERE relname = 'pg_stat_activity'": "> 0",
	} {
		assert.Contains(t, d.replayConverted(d.gateway.version3, setVersion, text), expected, text)
	}
	for text, expected := range map[string]string{
		"SELECT to_char(1, '9')":                            `"to_char" with parameter types [integer text] is not supported`,
		"SELECT to_timestamp('2024', 'YYYY')":               `"to_timestamp" with parameter types [text text] is not supported`,
		"SELECT domicile.export_subject('riders', 'eu', 1)": "42883",
	} {
		statements, err := parser.Parse(text)
		require.NoError(t, err)
		_, err = d.gateway.version3.Prepare(d.loadCatalog(), statements[0], nil)
		assert.ErrorContains(t, err, expected)
	}
}

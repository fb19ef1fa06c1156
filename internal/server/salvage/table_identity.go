package salvage

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// The exports of two regions may be from before and after a schema change, and the rows of one would then enter other columns or
// tables of the other's schema. So from schemaFileName until postDataFileName the comment of each table is its identity in the
// earlier cluster, which loadFileName compares before it sends a row.

// formatIdentity changes with each drop, addition or rewrite of a column of t, and with a TRUNCATE.
func formatIdentity(t *catalog.Table) string {
	text := fmt.Sprint(t.ID, t.CreatedAt)
	for _, column := range t.GetVisibleColumns() {
		text += fmt.Sprint(";", column.Field, " ", column.Type.FormatDeclaration())
	}
	return fmt.Sprintf("salvage %016x", xxhash.Sum64String(text))
}

// formatIdentityCheck returns a statement that fails unless the table with the name of t has its identity.
func formatIdentityCheck(t *catalog.Table) string {
	name := formatTableName(t)
	message := "table " + name + " differs from that of this export, or " + postDataFileName + " has already run"
	hint := "Export this region again, and add rows/, log/ and membership of a node of the region whose " + schemaFileName + " you have loaded."
	return "DO " + parser.QuoteString(fmt.Sprintf(
		"BEGIN IF obj_description(%s::regclass, 'pg_class') IS DISTINCT FROM %s THEN RAISE EXCEPTION USING MESSAGE = %s, HINT = %s; END IF; END",
		parser.QuoteString(name), parser.QuoteString(formatIdentity(t)), parser.QuoteString(message), parser.QuoteString(hint))) + ";\n"
}

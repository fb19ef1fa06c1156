package plan

import "github.com/domicile-db/domicile/internal/sql/catalog"

// ColumnSource is the column of a table that a result column returns unchanged. It is zero for any other result column.
type ColumnSource struct {
	Table *catalog.Table
	// Number is the column's attribute number.
	Number int
}

func findColumnSource(e *expr) ColumnSource {
	for ; e.op == opColumn && e.typ == e.column.Type; e = e.column.origins[0] {
		if r := e.column.relation; r.definition != nil {
			return ColumnSource{r.definition, r.definition.GetAttributeNumber(e.column.getOrdinal())}
		} else if !r.isQueryResult {
			break
		}
	}
	return ColumnSource{}
}

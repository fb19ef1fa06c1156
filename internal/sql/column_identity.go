package sql

import "github.com/domicile-db/domicile/internal/sql/pgcatalog"

// StartsWithColumnsOf reports whether the first columns of p have the names of those of earlier, and whether each
// that comes from the same table is the same stored column. Their types may differ.
func (p *Prepared) StartsWithColumnsOf(earlier *Prepared) bool {
	if len(p.Columns) < len(earlier.Columns) {
		return false
	}
	for index, expected := range earlier.Columns {
		column := p.Columns[index]
		if column.Name != expected.Name || column.TableOID == expected.TableOID && p.findSourceField(column) != earlier.findSourceField(expected) {
			return false
		}
	}
	return true
}

// findSourceField returns the catalog.Column.Field of the source of column, or -1.
func (p *Prepared) findSourceField(column Column) int {
	for _, table := range p.ListTables() {
		if pgcatalog.GetRelationOID(table.ID) == column.TableOID {
			return table.Columns[column.Number-1].Field
		}
	}
	return -1
}

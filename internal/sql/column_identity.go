package sql

import "github.com/domicile-db/domicile/internal/sql/pgcatalog"

// StartsWithColumnsOf reports whether the first columns of p are those of earlier: the same stored columns if they come from
// the same table, and otherwise columns with the same names. Their types may differ.
func (p *Prepared) StartsWithColumnsOf(earlier *Prepared) bool {
	if len(p.Columns) < len(earlier.Columns) {
		return false
	}
	for index, expected := range earlier.Columns {
		column := p.Columns[index]
		isSameTable := column.TableOID == expected.TableOID
		if !isSameTable && column.Name != expected.Name || isSameTable && p.findSourceField(column) != earlier.findSourceField(expected) {
			return false
		}
	}
	return true
}

// findSourceField returns the catalog.Column.Field of the source of column, or -1.
func (p *Prepared) findSourceField(column Column) int {
	for _, table := range p.ListTables() {
		if pgcatalog.GetTableOID(table) == column.TableOID {
			return table.Columns[table.GetAttributeOrdinal(int(column.Number))].Field
		}
	}
	return -1
}

package sql

// StartsWithColumnsOf reports whether the first columns of p are those of earlier: the same stored columns if they come from
// the same table, and otherwise columns with the same names. Their types may differ.
func (p *Prepared) StartsWithColumnsOf(earlier *Prepared) bool {
	if len(p.Columns) < len(earlier.Columns) {
		return false
	}
	for index, expected := range earlier.Columns {
		column := p.Columns[index]
		isSameTable := column.TableOID == expected.TableOID
		if !isSameTable && column.Name != expected.Name || isSameTable && column.Number != expected.Number {
			return false
		}
	}
	return true
}

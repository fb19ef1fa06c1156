package table

import "github.com/domicile-db/domicile/internal/sql/value"

// Update is UpdateColumns for an assignment of all columns.
func (w *Writer) Update(old Stored, values []value.Value) (Stored, error) {
	return w.UpdateColumns(old, values, w.table.NewRowAssignment(nil))
}

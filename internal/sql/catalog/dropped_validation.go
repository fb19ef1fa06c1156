package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// DroppedValidation holds the constraints of one table that a statement has dropped before their own transaction validated them.
// The existing rows must still satisfy them. Like other pending work, it exists only in that transaction and in its staged change.
type DroppedValidation struct {
	// Table is the definition before the statement. Those constraints are its only pending work.
	Table *Table
	// Parents holds the other tables that its foreign keys reference, as they were then.
	Parents []*Table `json:",omitempty"`
}

func newValidationKey(index int) txn.Key { return newKey(validationElement).AppendInt(int64(index)) }

// AddDroppedValidation appends validation to the pending work.
func (ch *Change) AddDroppedValidation(validation *DroppedValidation) {
	ch.validations = append(ch.validations, validation)
}

// ListDroppedValidations returns those of c, in the order of their statements.
func (c *Catalog) ListDroppedValidations() []*DroppedValidation { return c.validations }

// BuildValidationCatalog returns c with only the tables of validation.
func (c *Catalog) BuildValidationCatalog(validation *DroppedValidation) *Catalog {
	result := &Catalog{Version: c.Version, ClusterVersion: c.ClusterVersion, nextID: c.nextID, roles: c.roles, objects: c.objects, tables: map[txn.RelationID]*Table{validation.Table.ID: validation.Table}}
	for _, parent := range validation.Parents {
		result.tables[parent.ID] = parent
	}
	result.rebuildLookupMaps()
	return result
}

// ListPendingWork returns the definition for each pass over rows that a commit of c needs: those of its dropped validations,
// and then its pending tables.
func (c *Catalog) ListPendingWork() []*Table {
	var tables []*Table
	for _, validation := range c.validations {
		tables = append(tables, validation.Table)
	}
	return slices.Concat(tables, c.ListPendingTables())
}

// HasPendingRewrite reports whether the existing rows of any table have yet to be filled or copied.
func (c *Catalog) HasPendingRewrite() bool {
	return slices.ContainsFunc(c.sortedTables, (*Table).HasPendingRewrite)
}

// HasPendingRewrite reports whether the existing rows of t have yet to be filled or copied.
func (t *Table) HasPendingRewrite() bool {
	return t.CopiedFrom != 0 || slices.ContainsFunc(t.Columns, func(column Column) bool { return column.FillExpression != "" })
}

package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Assignment is the columns that an UPDATE sets. The fields of the others are copied from the old
// row without being decoded.
type Assignment struct {
	columns columnSet
	// explicitOrdinals lists those that the statement names, or is nil for all. The rest of columns keep their values.
	explicitOrdinals []int
}

func (a Assignment) isExplicit(ordinal int) bool {
	return a.explicitOrdinals == nil || slices.Contains(a.explicitOrdinals, ordinal)
}

// NewRowAssignment is NewAssignment for a typed row that holds all columns. ordinals is nil for all.
func (*Table) NewRowAssignment(ordinals []int) Assignment { return Assignment{allColumnsSet, ordinals} }

// NewAssignment returns the Assignment of ordinals, and the ordinals that the typed row passed to
// Writer.UpdateColumns must hold, besides those that the Writer's Check reads.
func (t *Table) NewAssignment(ordinals []int) (Assignment, []int) {
	assigned := newColumnSet(ordinals...)
	if assigned&(t.keySet|t.ownerSet) != 0 {
		// The row may move to another data subject, so each personal column is checked again.
		assigned = allColumnsSet
	}
	required := assigned
	if assigned&t.constrainedSet != 0 {
		required |= t.constrainedSet
	}
	// The checks of a personal value read the columns that name its subject and its region.
	personalSet, regionSet := newColumnSet(t.personalColumns...), newColumnSet(t.regionColumns...)
	if assigned&personalSet != 0 {
		required |= t.ownerSet
	}
	if regionSet != 0 {
		required |= regionSet | personalSet
	}
	return Assignment{assigned, ordinals}, t.listColumns(required)
}

// listColumns returns the ordinals in set.
func (t *Table) listColumns(set columnSet) []int {
	return slices.DeleteFunc(t.ListAllColumns(), func(ordinal int) bool { return !set.contains(ordinal) })
}

// completeRow returns the typed row that has the assigned columns of values and the others of old.
func (t *Table) completeRow(ctx *eval.Context, old Stored, values []value.Value, assigned columnSet) []value.Value {
	if assigned == allColumnsSet {
		return values
	}
	complete := t.decodeAll(ctx, old)
	for _, ordinal := range t.listColumns(assigned) {
		complete[ordinal] = values[ordinal]
	}
	return complete
}

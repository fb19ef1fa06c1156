package changefeed

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// isHiddenWrite reports whether write changes a field of no column, and no other. The removal of a dropped personal value does that,
// even while a staged change has locked the table, and so does the backfill of a personal index.
func (r *relation) isHiddenWrite(write *changelog.Change) bool {
	if write.Previous == nil || write.Row == nil || r.definitions.ClusterVersion < 5 {
		return false
	}
	columns := r.Columns
	if r.unstaged != nil {
		columns = slices.Concat(columns, r.unstaged.Columns)
	}
	previous, next := splitFields(write.Previous), splitFields(write.Row)
	isChanged := func(column catalog.Column) bool {
		return !bytes.Equal(selectField(previous, &column), selectField(next, &column))
	}
	if slices.ContainsFunc(columns, isChanged) {
		return false
	}
	for field := range max(len(previous), len(next)) {
		if isChanged(catalog.Column{Field: field}) && !slices.ContainsFunc(columns, func(column catalog.Column) bool { return column.Field == field }) {
			return true
		}
	}
	return false
}

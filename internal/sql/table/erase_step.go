package table

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var errStepComplete = errors.New("the step has reached maxErasureChunkBytes")

// ClearFirstRows sets the personal columns of the first chunk of the rows of Erase to NULL. It returns false, and changes
// nothing, if no table has a whole chunk.
func ClearFirstRows(ctx *eval.Context, subject *catalog.Table, home, id value.Value) (bool, error) {
	owner, id, err := ResolveSubject(ctx, subject.GetSummary(), home, id)
	if err != nil {
		return false, err
	}
	err = visitOwnedSpans(ctx, ctx.Catalog, subject, owner, id, nil, func(definition *catalog.Table, span txn.Span) error {
		rows, nextKey, err := collectRowsWithValues(ctx, span)
		if nextKey == nil || err != nil {
			return err
		}
		t := newTable(definition)
		for _, stored := range rows {
			if err := t.eraseRow(ctx, stored); err != nil {
				return err
			}
		}
		return errStepComplete
	})
	if errors.Is(err, errStepComplete) {
		return true, nil
	}
	return false, err
}

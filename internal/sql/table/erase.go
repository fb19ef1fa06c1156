package table

import (
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Erase sets every personal column of one data subject to NULL: in subject, and in each table that
// reaches it through subject links and owner links. It needs no personal value.
//
// home is a region name. id is a plain value of any type, and is converted through text to the type
// of the partition column. Its dependencies are all covered by subject.Version.
func Erase(ctx *eval.Context, c *catalog.Catalog, subject *catalog.Table, home, id value.Value) error {
	if subject.Kind == catalog.Global || len(subject.GetKeyColumns()) == 0 {
		return sqlerr.New(sqlerr.WrongObjectType, `table "%s" cannot hold data subjects`, subject.Name)
	}
	if home.IsNull() || id.IsNull() {
		return sqlerr.New(sqlerr.NullValueNotAllowed, "the home and the ID of a data subject must not be null")
	}
	owner, err := resolveRegion(ctx, home)
	if err != nil {
		return err
	}
	if subject.Kind == catalog.HomedInRegion && owner != subject.Home {
		return sqlerr.New(sqlerr.InvalidParameterValue, `table "%s" is homed in region "%s", not "%s"`, subject.Name, ctx.GetHomeName(subject.Home), home)
	}
	idType := value.NewType(subject.Columns[subject.GetKeyColumns()[0]].Type.Kind)
	if id, err = ctx.ParseText(idType, id.FormatText(ctx.TimeZone), ctx.TimeZone); err != nil {
		return err
	}
	if undeclared := c.ListUndeclaredKeys(subject); len(undeclared) > 0 && !ctx.IsVersion1 {
		return undeclared[0].NewError(sqlerr.ObjectNotInPrerequisiteState)
	}
	return visitOwnedSpans(ctx, c, subject, owner, id, func(definition *catalog.Table, span txn.Span) error {
		return newTable(definition).eraseSpan(ctx, span)
	})
}

// eraseSpan erases the rows in span. No foreign key or CHECK can fail, because DDL refuses those on
// personal columns. NOT NULL is not checked, so that no constraint blocks an erasure.
func (t *Table) eraseSpan(ctx *eval.Context, span txn.Span) error {
	if err := ctx.Store.Erase(span); err != nil {
		return err
	}
	rows, err := collectRows(ctx, span, 0, math.MaxInt)
	if err != nil {
		return err
	}
	writer := t.NewWriter(ctx, nil)
	for _, stored := range slices.DeleteFunc(rows, func(stored Stored) bool { return !stored.Row.HasReference() }) {
		if err := t.erasePersonalEntries(ctx, stored); err != nil {
			return err
		}
		values := t.decodeAll(ctx, stored)
		for _, ordinal := range t.personalColumns {
			values[ordinal] = value.Null
		}
		encoded, changed := t.encodeRow(values, stored.Row, allColumnsSet)
		if _, err := writer.applyChange(t, image{Stored: stored}, image{Stored{stored.Key, encoded}, values}, changed); err != nil {
			return err
		}
	}
	return nil
}

// erasePersonalEntries erases the keyed hashes of a row's values, which are personal data too.
func (t *Table) erasePersonalEntries(ctx *eval.Context, stored Stored) error {
	for _, x := range t.indexes {
		if !x.IsPersonal {
			continue
		}
		if bucket, hasEntry := x.getBucket(stored.Row); hasEntry {
			if err := ctx.Store.Erase(txn.NewPrefixSpan(x.buildPersonalEntryKey(bucket, stored.Key))); err != nil {
				return err
			}
		}
	}
	return nil
}

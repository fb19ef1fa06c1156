package table

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Erase sets every personal column of one data subject to NULL: in subject, and in each table that
// reaches it through subject links and owner links. It needs no personal value.
//
// home is a region name, and id a plain value for ConvertSubjectID. Its dependencies are all covered by subject.Version.
// visitPartition is that of VisitOwnedSpans.
func Erase(ctx *eval.Context, c *catalog.Catalog, subject *catalog.Table, home, id value.Value, visitPartition PartitionVisitor) error {
	owner, id, err := resolveErasableSubject(ctx, c, subject, home, id)
	if err != nil {
		return err
	}
	ctx.ErasureCount++
	ctx.MarkErased(id.AppendKey(txn.NewKey(owner, subject.ID)))
	return VisitOwnedSpans(ctx, c, subject, owner, id, visitPartition, func(definition *catalog.Table, span txn.Span) error {
		t := newTable(definition)
		ctx.MarkErased(span.Start)
		if eraser, isEraser := ctx.Store.(kv.BlindEraser); isEraser && t.isErasureRowLocal() && eraser.TryEraseBlindly(span) {
			return nil
		}
		return t.eraseSpan(ctx, span)
	})
}

// resolveErasableSubject is ResolveSubject. It also fails if the rows that belong to subject are not known.
func resolveErasableSubject(ctx *eval.Context, c *catalog.Catalog, subject *catalog.Table, home, id value.Value) (txn.Home, value.Value, error) {
	owner, id, err := ResolveSubject(ctx, subject.GetSummary(), home, id)
	if err == nil && !ctx.IsBeforeVersion3 {
		err = c.CheckDeclarationsApplied(subject)
	}
	if err != nil {
		return 0, id, err
	}
	if undeclared := c.ListUndeclaredKeys(subject); len(undeclared) > 0 && !ctx.IsVersion1 {
		return 0, id, undeclared[0].NewError(sqlerr.ObjectNotInPrerequisiteState)
	}
	return owner, id, nil
}

// ResolveSubject validates the arguments of an erasure in subject, and returns the home and the partition value.
func ResolveSubject(ctx *eval.Context, subject catalog.TableSummary, home, id value.Value) (owner txn.Home, _ value.Value, err error) {
	if subject.KeyKind == value.Unknown {
		return 0, id, sqlerr.New(sqlerr.WrongObjectType, `table "%s" cannot hold data subjects`, strings.TrimPrefix(subject.Name, catalog.GlobalSchema+"."))
	}
	if home.IsNull() || id.IsNull() {
		return 0, id, sqlerr.New(sqlerr.NullValueNotAllowed, "the home and the ID of a data subject must not be null")
	}
	if owner, err = resolveRegion(ctx, home); err != nil {
		return 0, id, err
	}
	if subject.Kind == catalog.HomedInRegion && owner != subject.Home {
		return 0, id, sqlerr.New(sqlerr.InvalidParameterValue, `table "%s" is homed in region "%s", not "%s"`, subject.Name, ctx.GetHomeName(subject.Home), home)
	}
	if subject.KeyKind == value.Enum && ctx.ClusterVersion >= 5 {
		if labels := ctx.Catalog.ListKeyLabels(subject); labels != nil {
			id, err = ConvertToLabel(id, labels)
			return owner, id, err
		}
	}
	id, err = ConvertSubjectID(&ctx.Environment, id, subject.KeyKind)
	return owner, id, err
}

// isErasureRowLocal reports whether the erasure of a row of t only replaces its stored references by NULL.
func (t *Table) isErasureRowLocal() bool {
	personalSet := newColumnSet(t.personalColumns...)
	return !slices.ContainsFunc(t.indexes, func(x *index) bool { return x.IsPersonal || x.entrySet&personalSet != 0 }) &&
		!slices.ContainsFunc(t.personalColumns, func(ordinal int) bool { return t.Definition.Columns[ordinal].MissingField != nil })
}

// eraseSpan erases the rows in span. No foreign key or CHECK can fail, because DDL refuses those on
// personal columns. NOT NULL is not checked, so that no constraint blocks an erasure.
func (t *Table) eraseSpan(ctx *eval.Context, span txn.Span) error {
	if err := ctx.Store.Erase(span); err != nil {
		return err
	}
	for span.Start != nil {
		rows, nextKey, err := collectRowsWithValues(ctx, span)
		for i := 0; i < len(rows) && err == nil; i++ {
			err = t.eraseRow(ctx, rows[i])
		}
		if err != nil {
			return err
		}
		span.Start = nextKey
	}
	return nil
}

// maxErasureChunkBytes bounds the rows that an erasure has read and not yet rewritten.
const maxErasureChunkBytes = 4 << 20

// collectRowsWithValues returns the first rows of span that have a reference. nextKey is nil if it has scanned all of span.
func collectRowsWithValues(ctx *eval.Context, span txn.Span) (rows []Stored, nextKey txn.Key, err error) {
	byteCount := 0
	err = ctx.Store.Scan(span, 0, func(key txn.Key, encoded row.Row) (bool, error) {
		if encoded.HasReference() {
			rows, byteCount = append(rows, Stored{key, encoded}), byteCount+len(key)+len(encoded)
		}
		if byteCount >= maxErasureChunkBytes && !ctx.IsBeforeVersion3 {
			nextKey = key.GetSuccessor()
		}
		return nextKey == nil, ctx.ChargeRow()
	})
	return rows, nextKey, err
}

// eraseRow does not count toward eval.MaxWrittenBytes, because an erasure cannot be divided.
func (t *Table) eraseRow(ctx *eval.Context, stored Stored) error {
	if !ctx.IsBeforeVersion3 {
		defer func(writtenBytes int) { ctx.WrittenBytes = writtenBytes }(ctx.WrittenBytes)
		ctx.WrittenBytes = 0
	}
	if err := t.erasePersonalEntries(ctx, stored); err != nil {
		return err
	}
	return t.clearColumns(ctx, stored, t.personalColumns)
}

func (t *Table) clearColumns(ctx *eval.Context, stored Stored, ordinals []int) error {
	values := t.decodeAll(ctx, stored)
	for _, ordinal := range ordinals {
		values[ordinal] = value.Null
	}
	encoded, changed := t.encodeRow(values, stored.Row, allColumnsSet)
	writer := t.NewWriter(ctx, nil)
	_, err := writer.applyChange(t, image{Stored: stored}, image{Stored{stored.Key, encoded}, values}, changed)
	return err
}

// EraseReferences sets to NULL the columns that hold a reference of erased, in the row of definition with the elements of key.
// It returns the row's partition value, or NULL if it has changed nothing.
func EraseReferences(ctx *eval.Context, definition *catalog.Table, key txn.Key, erased row.Row) (value.Value, error) {
	if err := definition.CheckUnlocked(); err != nil {
		return value.Null, err
	}
	key = append(txn.NewKey(key.GetHome(), definition.ID), key[txn.KeyPrefixLength:]...)
	encoded, err := getRow(ctx, key, 0)
	if !encoded.HasReference() || err != nil {
		return value.Null, err
	}
	t, stored, references := newTable(definition), Stored{key, encoded}, slices.Collect(erased.IterateReferences())
	ordinals := slices.DeleteFunc(slices.Clone(t.personalColumns), func(ordinal int) bool {
		field := getField(encoded, definition.Columns[ordinal].Field)
		return field.Tag != row.TagReference || !slices.Contains(references, field.Reference)
	})
	if len(ordinals) == 0 {
		return value.Null, nil
	}
	id := t.decodeAll(ctx, stored)[t.keyColumns[0]]
	if len(ordinals) < len(slices.Collect(encoded.IterateReferences())) {
		// kv.Store.Erase would drop the row's newer values too.
		return id, t.clearColumns(ctx, stored, ordinals)
	}
	return id, t.eraseSpan(ctx, txn.NewPrefixSpan(key))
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

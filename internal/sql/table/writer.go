package table

import (
	"bytes"
	"cmp"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Check evaluates the CHECK constraint Definition.Checks[index] on a typed row. It returns false only
// if the result is false, not if it is NULL. old is nil, or the row that an update replaces after a result of false. A violation
// that the update has merely kept may then pass.
type Check func(index int, values, old []value.Value) (bool, error)

// Writer performs the writes of one execution of one statement, which ends with Finish. It retains
// no values slice. It must not be used during a Scan.
type Writer struct {
	table *Table
	ctx   *eval.Context
	check Check
	// pending holds the foreign key work and the AFTER triggers that wait for the end of the statement.
	pending []pendingCheck
	// observer may be nil.
	observer eval.RowObserver
}

// NewWriter starts a statement. check may be nil if the table has no CHECK or the statement only deletes.
func (t *Table) NewWriter(ctx *eval.Context, check Check) Writer {
	w := Writer{table: t, ctx: ctx, check: check}
	if ctx.NewRowObserver != nil {
		w.observer = ctx.NewRowObserver(ctx)
	}
	return w
}

// image is one side of a row change. The zero image is no row.
type image struct {
	Stored
	values []value.Value
}

// Insert adds a row and returns it, so that its references can be read back with their subject.
func (w *Writer) Insert(values []value.Value) (Stored, error) {
	key, copied, err := w.validateRow(values)
	if err == nil {
		err = copyValues(w.ctx, key, values, copied)
	}
	if err == nil {
		err = cmp.Or(w.table.replaceReferenceTexts(w.ctx, Stored{}, values, allColumnsSet), w.table.checkRegionColumns(w.ctx, values, allColumnsSet))
	}
	if err != nil {
		return Stored{}, err
	}
	if err := w.claimKey(key, values); err != nil {
		return Stored{}, err
	}
	encoded, _ := w.table.encodeRow(values, nil, allColumnsSet)
	checkIndex := len(w.pending)
	stored, err := w.applyChange(w.table, image{}, image{Stored{key, encoded}, values}, allColumnsSet)
	if err == nil {
		err = w.queueTriggers(w.table, checkIndex, catalog.InsertEvent, Assignment{}, Stored{}, stored)
	}
	return stored, err
}

// UpdateColumns replaces old, which was read with kv.ForWrite, by values, which hold the columns that assignment
// requires. It returns the new row, or no row if a trigger skips the update.
func (w *Writer) UpdateColumns(old Stored, values []value.Value, assignment Assignment) (Stored, error) {
	if w.table.triggers != nil {
		return w.updateWithTriggers(old, values, assignment)
	}
	return w.updateRow(old, values, assignment)
}

func (w *Writer) updateRow(old Stored, values []value.Value, assignment Assignment) (Stored, error) {
	t, assigned := w.table, assignment.columns
	if err := w.checkColumns(old, values, assignment); err != nil {
		return Stored{}, err
	}
	if t.homeColumn >= 0 && assigned.contains(t.homeColumn) && values[t.homeColumn].GetText() != w.ctx.GetHomeName(old.Key.GetHome()) {
		return Stored{}, sqlerr.NewUnsupported(`changing the home column "%s" of a row`, t.Definition.Columns[t.homeColumn].Name)
	}
	if err := w.checkUnmodified(old, "updated"); err != nil {
		return Stored{}, err
	}
	if err := t.replaceReferenceTexts(w.ctx, old, values, assigned); err != nil {
		return Stored{}, err
	}
	encoded, changed := t.encodeRow(values, old.Row, assigned)
	key := old.Key
	if changed&t.keySet != 0 {
		var err error
		if key, err = t.buildRowKey(w.ctx, values); err != nil {
			return Stored{}, err
		}
		if !bytes.Equal(key, old.Key) {
			if err := w.claimKey(key, values); err != nil {
				return Stored{}, err
			}
		}
	}
	copied, err := t.checkSubjects(w.ctx, key, values, assigned, t.hasChangedColumn(w.ctx, old.Row, encoded, changed, t.ownerColumns))
	if err == nil && copied != nil {
		// Version 1 stored the text of references, so a copied value may be one.
		err = cmp.Or(copyValues(w.ctx, key, values, copied), t.replaceReferenceTexts(w.ctx, Stored{}, values, assigned))
		encoded, changed = t.encodeRow(values, old.Row, assigned)
	}
	if err := cmp.Or(err, t.checkRegionColumns(w.ctx, values, changed), t.checkSubjectKey(w.ctx, old, key)); err != nil {
		return Stored{}, err
	}
	return w.applyChange(t, image{Stored: old}, image{Stored{key, encoded}, values}, changed)
}

// Delete removes old, which was read with kv.ForWrite. It returns old, or no row if a trigger skips the deletion.
func (w *Writer) Delete(old Stored) (Stored, error) { return w.deleteRow(w.table, old, true) }

// deleteRow is Delete for a row of t. mayBeModified is false if no function has run since old was read.
func (w *Writer) deleteRow(t *Table, old Stored, mayBeModified bool) (Stored, error) {
	if proceeds, err := w.fireBeforeDelete(t, old); !proceeds {
		return Stored{}, err
	}
	if mayBeModified {
		if err := w.checkUnmodified(old, "deleted"); err != nil {
			return Stored{}, err
		}
	}
	checkIndex := len(w.pending)
	if _, err := w.applyChange(t, image{Stored: old}, image{}, allColumnsSet); err != nil {
		return Stored{}, err
	}
	return old, w.queueTriggers(t, checkIndex, catalog.DeleteEvent, Assignment{}, old, Stored{})
}

// FindConflict returns the row that the insertion of values would collide with, for ON CONFLICT, or
// the zero Stored. It checks NOT NULL and CHECK first, as PostgreSQL does. It searches the primary
// key if checksPrimaryKey is set, and then the given unique indexes. The row is read with
// kv.ForWrite and flags; Reader.Decode decodes it.
func (w *Writer) FindConflict(values []value.Value, checksPrimaryKey bool, indexes []*catalog.Index, flags kv.Flags) (Stored, error) {
	key, _, err := w.validateRow(values)
	if err != nil {
		return Stored{}, err
	}
	flags |= kv.ForWrite
	if checksPrimaryKey {
		if encoded, err := w.ctx.Store.Get(key, flags); encoded != nil || err != nil {
			return Stored{key, encoded}, err
		}
	}
	for _, definition := range indexes {
		reader := w.table.findIndex(definition.ID).keyReader
		stored, err := reader.getInHome(w.ctx, key.GetHome(), selectColumns(values, reader.keyColumns), flags, w.table.newRow())
		if stored.Exists() || err != nil {
			return stored, err
		}
	}
	return Stored{}, nil
}

// validateRow checks the constraints that concern only a new row itself. It returns the row's key, and the
// result of checkSubjects.
func (w *Writer) validateRow(values []value.Value) (key txn.Key, copied []int, err error) {
	if err := w.checkColumns(Stored{}, values, w.table.NewRowAssignment(nil)); err != nil {
		return nil, nil, err
	}
	key, err = w.table.buildRowKey(w.ctx, values)
	if err == nil {
		copied, err = w.table.checkSubjects(w.ctx, key, values, allColumnsSet, w.table.ownerSet != 0)
	}
	return key, copied, err
}

// checkNotNull checks the assigned columns of values. The others are those of old, which passed before.
func (t *Table) checkNotNull(ctx *eval.Context, old Stored, values []value.Value, assignment Assignment) error {
	for _, ordinal := range t.notNullColumns {
		if !assignment.columns.contains(ordinal) || !values[ordinal].IsNull() {
			continue
		}
		if t.mayBeErased(ctx, ordinal) {
			if !assignment.isExplicit(ordinal) {
				continue
			}
			// A dump has the rows of erased subjects.
			if isLoadingDump, err := ctx.IsLoadingDump(); err != nil {
				return err
			} else if isLoadingDump {
				continue
			}
		}
		return t.newNotNullViolation(ctx, ordinal, t.completeRow(ctx, old, values, assignment.columns))
	}
	return nil
}

// mayBeErased reports whether existing rows may have NULL in a NOT NULL column, because an erasure ignores that constraint.
func (t *Table) mayBeErased(ctx *eval.Context, ordinal int) bool {
	column := &t.Definition.Columns[ordinal]
	return column.Type.IsPersonal && column.IsNotNull && !ctx.IsBeforeVersion3
}

func (w *Writer) checkColumns(old Stored, values []value.Value, assignment Assignment) error {
	if err := w.ctx.CheckBufferSize(measureColumns(values, assignment.columns)); err != nil {
		return err
	}
	t, assigned := w.table, assignment.columns
	if err := t.checkNotNull(w.ctx, old, values, assignment); err != nil {
		return err
	}
	for i := range t.Definition.Checks {
		isSatisfied, err := w.check(i, values, nil)
		if !isSatisfied && err == nil && old.Exists() && w.ctx.ClusterVersion >= 5 {
			isSatisfied, err = w.check(i, values, t.decodeAll(w.ctx, old))
		}
		if err != nil {
			return err
		}
		if !isSatisfied {
			return t.NewCheckViolation(w.ctx, i, t.completeRow(w.ctx, old, values, assigned))
		}
	}
	return nil
}

// checkUnmodified fails if a function that the statement called has written old since it was read.
// Writing over that change would lose it, and would leave its index entries behind. A reconnaissance
// that does not read a snapshot leaves this error to the replay.
func (w *Writer) checkUnmodified(old Stored, verb string) error {
	flags := kv.ForWrite
	if w.ctx.Mode == eval.Reconnaissance {
		flags |= kv.DeclareOnly
	}
	current, err := w.ctx.Store.Get(old.Key, flags)
	isUnknown := w.ctx.Mode == eval.Reconnaissance && (current == nil || !w.ctx.ReadsSnapshot)
	if err != nil || isUnknown || bytes.Equal(current, old.Row) {
		return err
	}
	return sqlerr.New(sqlerr.TriggeredDataChangeViolation, "tuple to be %s was already modified by an operation triggered by the current command", verb)
}

// claimKey fails if a row exists at key.
func (w *Writer) claimKey(key txn.Key, values []value.Value) error {
	t, ctx := w.table, w.ctx
	existing, err := ctx.Store.Get(key, kv.ForWrite|kv.ExpectAbsent)
	if err != nil {
		return err
	} else if existing != nil {
		return t.newUniqueViolation(ctx, t.Definition.PrimaryKeyName, t.Definition.PrimaryKey, values)
	} else if w.observer != nil {
		return w.observer.ObserveInsertion(t.Definition, key)
	}
	return nil
}

// applyChange writes a validated change to a row of t, with its index entries, and queues its foreign
// key checks. If a column in changed is constrained, it decodes the constrained columns of old.
func (w *Writer) applyChange(t *Table, old, next image, changed columnSet) (Stored, error) {
	if old.Exists() {
		w.ctx.Modifications.AddKey(old.Key)
	}
	if changed&t.constrainedSet != 0 && len(t.indexes)+len(t.parentKeys)+len(t.childKeys) > 0 {
		if old.Exists() {
			old.values = w.ctx.PushValues(len(t.Definition.Columns))
			defer w.ctx.PopValues(old.values)
			t.constrainedColumns.decode(w.ctx, old.Key, old.Row, old.values)
		}
		if t.isDetachedByChange(w.ctx, old.Stored, next.Stored, changed) {
			if err := w.detachFromOwner(t, old, !next.Exists()); err != nil {
				return Stored{}, err
			}
		}
		if err := t.updateIndexes(w.ctx, old, &next, changed); err != nil {
			return Stored{}, err
		}
		w.queueChecks(t, old, next)
	}
	var err error
	if w.observer != nil {
		err = w.observer.ObserveChange(t.Definition, workspace.Write(old.Stored), workspace.Write(next.Stored))
	} else if t.recordsHolders && !w.ctx.IsBeforeVersion4 {
		err = t.recordHolder(w.ctx, old.Stored, next.Stored)
	}
	if err != nil {
		return Stored{}, err
	}
	if t.listsChanges(w.ctx) {
		t.listChange(w.ctx, old.Stored, next.Stored)
	}
	if next.Exists() {
		if err := putRow(w.ctx, next.Key, next.Row); err != nil {
			return Stored{}, err
		}
	}
	if old.Exists() && !bytes.Equal(old.Key, next.Key) {
		if w.observer != nil {
			if err := w.observer.ObserveRemoval(t.Definition, workspace.Write(old.Stored)); err != nil {
				return Stored{}, err
			}
		}
		return next.Stored, putRow(w.ctx, old.Key, nil)
	}
	return next.Stored, nil
}

// updateIndexes updates the entries of a row, and the hidden fields of next.Row.
func (t *Table) updateIndexes(ctx *eval.Context, old image, next *image, changed columnSet) error {
	key := old.Key
	if key == nil {
		key = next.Key
	}
	for _, x := range t.indexes {
		var err error
		switch {
		case old.Exists() && next.Exists() && changed&x.entrySet == 0:
		case x.IsPersonal:
			err = x.replacePersonalEntry(ctx, old, next)
		default:
			err = x.replaceEntry(ctx, key.GetHome(), old.values, next.values)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

package table

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// foreignKey enforces one constraint. Its key values are parallel to Columns and ParentColumns.
type foreignKey struct {
	*catalog.ForeignKey
	child, parent             *Table
	childSearch, parentSearch keySearch
	// childChecks is parallel to the Checks of child, if an action updates its rows.
	childChecks []rowExpression
	// keptViolationTest is compiled at the first violation of one of them.
	keptViolationTest atomic.Pointer[eval.KeptViolationTest]
}

// keySearch finds the rows of one table that have given key values.
type keySearch struct {
	reader *Reader
	// homePosition and prefixPositions are indexes into the key values. homePosition may be -1.
	homePosition    int
	prefixPositions []int
}

func newForeignKey(definition *catalog.ForeignKey, child, parent *Table) *foreignKey {
	f := &foreignKey{ForeignKey: definition, child: child, parent: parent}
	f.parentSearch = newKeySearch(parent.NewReader(parent.Definition.FindIndex(f.ParentIndex), nil), f.ParentColumns)
	f.childSearch = newKeySearch(child.NewReader(nil, f.Columns), f.Columns)
	for _, candidate := range child.Definition.Indexes {
		if candidate.IsBuilding || candidate.IsPersonal || candidate.HasExpressions() || !candidate.HasAllRowsWithValues(f.Columns) {
			continue
		}
		if search := newKeySearch(child.NewReader(candidate, f.Columns), f.Columns); len(search.prefixPositions) > len(f.childSearch.prefixPositions) {
			f.childSearch = search
		}
	}
	if f.OnDelete == catalog.SetNull || f.OnUpdate != catalog.NoAction {
		for _, check := range child.Definition.Checks {
			f.childChecks = append(f.childChecks, rowExpression{text: check.Expression, timeZone: check.TimeZone, result: value.NewType(value.Bool)})
		}
	}
	return f
}

// newKeySearch returns a search by the longest prefix of reader's key that lies within ordinals.
func newKeySearch(reader *Reader, ordinals []int) keySearch {
	search := keySearch{reader: reader, homePosition: slices.Index(ordinals, reader.table.homeColumn)}
	for _, ordinal := range reader.keyColumns {
		position := slices.Index(ordinals, ordinal)
		if position < 0 {
			break
		}
		search.prefixPositions = append(search.prefixPositions, position)
	}
	return search
}

// hasParent reports whether the referenced row exists.
func (f *foreignKey) hasParent(ctx *eval.Context, keyValues []value.Value) (bool, error) {
	search := &f.parentSearch
	var home value.Value
	if search.homePosition >= 0 {
		home = keyValues[search.homePosition]
	}
	values := ctx.PushValues(len(f.parent.Definition.Columns))
	defer ctx.PopValues(values)
	elements := ctx.PushValues(len(search.prefixPositions))
	defer ctx.PopValues(elements)
	for i, position := range search.prefixPositions {
		elements[i] = keyValues[position]
	}
	stored, err := search.reader.Get(ctx, home, elements, 0, values)
	return stored.Exists(), err
}

// scanChildren visits the referencing rows. Without a suitable index it scans the whole child table.
func (f *foreignKey) scanChildren(ctx *eval.Context, keyValues []value.Value, flags kv.Flags, visit Visit) error {
	if err := f.child.Definition.CheckUnlocked(); err != nil {
		return err
	}
	search := &f.childSearch
	keys := Range{HasHome: search.homePosition >= 0, Prefix: selectColumns(keyValues, search.prefixPositions)}
	if keys.HasHome {
		keys.Home = keyValues[search.homePosition]
	}
	values := f.child.newRow()
	return search.reader.Scan(ctx, &keys, flags, values, func(stored Stored) (bool, error) {
		if !f.isReferencing(values, keyValues) {
			return true, nil
		}
		return visit(stored)
	})
}

func (f *foreignKey) isReferencing(childValues, keyValues []value.Value) bool {
	for position, ordinal := range f.Columns {
		if value.Compare(childValues[ordinal], keyValues[position]) != 0 {
			return false
		}
	}
	return true
}

// pendingCheck is work that a write leaves for the end of its statement.
type pendingCheck struct {
	// fireTrigger is set instead of all other fields for an AFTER trigger of a row.
	fireTrigger func(*eval.Context) error

	key       *foreignKey
	keyValues []value.Value
	// childKey is the row that now references keyValues. It is nil if a parent row lost them, and
	// action then says what to do.
	childKey txn.Key
	action   catalog.DeleteAction
	// nextKeyValues is the new key of an updated parent row, if action writes.
	nextKeyValues []value.Value
}

// queueChecks queues the foreign key work for a change to a row of t.
func (w *Writer) queueChecks(t *Table, old, next image) {
	for _, f := range t.childKeys {
		if !f.isEnforced(w.ctx, t, f.ParentExemption) {
			continue
		}
		if !hasDistinctKey(old, next, f.ParentColumns) && (!f.IsUpdateRestricted && f.OnUpdate == catalog.NoAction || w.ctx.IsBeforeVersion3 || !changesRepresentation(old, next, f.ParentColumns)) {
			continue
		}
		check := pendingCheck{key: f, keyValues: selectColumns(old.values, f.ParentColumns)}
		if !next.Exists() {
			// The statement may insert the parent's key again, for another data subject.
			if check.action = f.OnDelete; check.action == catalog.NoAction && t.ownerSet != 0 && f.leadsToOwner(w.ctx) {
				check.action = catalog.Restrict
			}
		} else if f.IsUpdateRestricted {
			check.action = catalog.Restrict
		} else if check.action = f.OnUpdate; check.action != catalog.NoAction {
			check.nextKeyValues = selectColumns(next.values, f.ParentColumns)
		}
		w.pending = append(w.pending, check)
	}
	for _, f := range t.parentKeys {
		if !f.isEnforced(w.ctx, t, f.ChildExemption) {
			continue
		}
		// A row whose primary key changes may move behind the cursor of the validation, and a deferred check no longer finds it.
		if hasDistinctKey(next, old, f.Columns) || (f.IsValidating || f.IsDeferrable) && !bytes.Equal(old.Key, next.Key) && hasDistinctKey(next, image{}, f.Columns) {
			w.pending = append(w.pending, pendingCheck{key: f, keyValues: selectColumns(next.values, f.Columns), childKey: next.Key})
		}
	}
}

// isEnforced reports whether writes to t enforce its side of f, which has exemption. A staged change may yet enable the triggers of t.
func (f *foreignKey) isEnforced(ctx *eval.Context, t *Table, exemption int) bool {
	return !t.Definition.SkipsForeignKeys || exemption == t.Definition.GetExemption() || f.IsValidating && ctx.ClusterVersion >= 5
}

// leadsToOwner reports whether an erasure finds the children only through their parent row and an owner link above it. They must
// never lack that row. It is false before cluster version 5.
func (f *foreignKey) leadsToOwner(ctx *eval.Context) bool {
	if !f.NamesSubject() || ctx.ClusterVersion < 5 {
		return false
	}
	owner, _ := ctx.Catalog.FindOwner(ctx.Catalog.GetTable(f.parent.Definition.Subject))
	return owner != nil
}

// hasDistinctKey reports whether holder has a key without NULLs in ordinals that other lacks.
func hasDistinctKey(holder, other image, ordinals []int) bool {
	return holder.Exists() && !hasNull(holder.values, ordinals) && (!other.Exists() || !areColumnsEqual(holder.values, other.values, ordinals))
}

// changesRepresentation reports whether an update changes a key without NULLs in ordinals, if only from 1.0 to 1.00.
func changesRepresentation(old, next image, ordinals []int) bool {
	return old.Exists() && next.Exists() && !hasNull(old.values, ordinals) && slices.ContainsFunc(ordinals, func(ordinal int) bool {
		return !bytes.Equal(old.values[ordinal].AppendText(nil, time.UTC), next.values[ordinal].AppendText(nil, time.UTC))
	})
}

// Finish ends the statement: it checks foreign keys, performs their actions and fires the AFTER triggers.
func (w *Writer) Finish() error {
	// A cascade appends to pending.
	for len(w.pending) > 0 {
		check := w.pending[0]
		w.pending = w.pending[1:]
		var err error
		switch {
		case check.fireTrigger != nil:
			if err := check.fireOrPostpone(w.ctx); err != nil {
				return err
			}
		case check.action == catalog.NoAction && check.IsDeferred(w.ctx):
			check.childKey = bytes.Clone(check.childKey)
			w.ctx.AddDeferredCheck(check)
		case check.childKey != nil:
			err = check.requireParentOrPostpone(w.ctx)
		case (check.action == catalog.Cascade || check.action == catalog.SetNull) && !isStaged(w.ctx, check.key.IsValidating):
			w.ctx.TriggerDepth++ // PostgreSQL performs the action in a trigger
			err = w.applyAction(check)
			w.ctx.TriggerDepth--
		default:
			err = check.requireNoChildren(w.ctx)
		}
		if err != nil {
			return ConvertStagedError(w.ctx, check.key.child.Definition, check.key.IsValidating, err)
		}
	}
	if w.observer != nil {
		return w.observer.FinishStatement()
	}
	return nil
}

// requireParentOrPostpone is requireParent, except that a later row of a COPY may still be the parent.
func (c pendingCheck) requireParentOrPostpone(ctx *eval.Context) error {
	err, child := c.requireParent(ctx), c.key.child.Definition
	if err == nil || !ctx.Copy.IsRunning || c.key.Parent != child.ID || !sqlerr.HasCode(err, sqlerr.ForeignKeyViolation) {
		return err
	}
	ctx.Copy.PostponedChecks = append(ctx.Copy.PostponedChecks, eval.PostponedCheck{RowNumber: ctx.Copy.RowCount, Run: func(ctx *eval.Context) error {
		return ConvertStagedError(ctx, child, c.key.IsValidating, c.requireParent(ctx))
	}})
	return nil
}

func (c pendingCheck) requireParent(ctx *eval.Context) error {
	f := c.key
	if exists, err := f.hasParent(ctx, c.keyValues); exists || err != nil {
		return err
	}
	if _, isPreview := ctx.Store.(kv.Preview); isPreview {
		return nil
	}
	// A function that the statement called may have deleted the row or changed its reference since.
	encoded, err := getRow(ctx, c.childKey, 0)
	switch {
	case err != nil:
		return err
	case encoded != nil && f.isReferencing(f.child.decodeAll(ctx, Stored{c.childKey, encoded}), c.keyValues):
		return f.newMissingParentError(ctx, c.keyValues)
	case f.IsDeferrable || f.IsValidating || ctx.ClusterVersion < 5:
		return nil
	}
	// It may also have changed the row's primary key, which queues no further check of this key.
	return f.scanChildren(ctx, c.keyValues, 0, func(Stored) (bool, error) { return false, f.newMissingParentError(ctx, c.keyValues) })
}

func (c pendingCheck) requireNoChildren(ctx *eval.Context) error {
	if c.action == catalog.NoAction {
		if exists, err := c.key.hasParent(ctx, c.keyValues); exists || err != nil {
			return err
		}
	}
	return c.key.scanChildren(ctx, c.keyValues, 0, func(Stored) (bool, error) {
		return false, c.key.newStillReferencedError(ctx, c.keyValues)
	})
}

// applyAction deletes or updates the rows that reference check.keyValues.
func (w *Writer) applyAction(check pendingCheck) error {
	var children []Stored
	err := check.key.scanChildren(w.ctx, check.keyValues, kv.ForWrite, func(child Stored) (bool, error) {
		children = append(children, child)
		return true, nil
	})
	if err != nil {
		return err
	}
	f := check.key
	if snapshot := f.child.newActionSnapshot(); snapshot != nil {
		store, outerSnapshot := w.ctx.Store, w.ctx.StatementSnapshot
		defer func() { w.ctx.Store, w.ctx.StatementSnapshot = store, outerSnapshot }()
		w.ctx.UseSnapshot(snapshot)
	}
	if check.action == catalog.SetNull || check.nextKeyValues != nil {
		err = w.updateChildren(check, children)
	} else {
		for i := 0; i < len(children) && err == nil; i++ {
			_, err = w.deleteRow(f.child, children[i], f.child.HasTriggers())
		}
	}
	if err != nil || !f.child.HasTriggers() || !f.leadsToOwner(w.ctx) {
		return err
	}
	// A trigger may have skipped the action.
	if check.action = catalog.Restrict; check.nextKeyValues != nil {
		check.action = catalog.NoAction
	}
	return check.requireNoChildren(w.ctx)
}

// updateChildren writes with w itself, so that the checks of the updated rows follow the pending ones.
func (w *Writer) updateChildren(check pendingCheck, children []Stored) error {
	f, target, targetCheck := check.key, w.table, w.check
	defer func() { w.table, w.check = target, targetCheck }()
	w.table, w.check = f.child, f.newChildCheck(w.ctx)
	for _, child := range children {
		values := f.child.decodeAll(w.ctx, child)
		for position, ordinal := range f.Columns {
			if check.action == catalog.Cascade {
				cast, err := builtin.ResolveCast(f.parent.Definition.Columns[f.ParentColumns[position]].Type, f.child.Definition.Columns[ordinal].Type, builtin.Assignment)
				if err == nil {
					values[ordinal], err = cast.Apply(&w.ctx.Environment, check.nextKeyValues[position])
				}
				if err != nil {
					return err
				}
			} else if f.NulledPositions == nil || check.nextKeyValues != nil || slices.Contains(f.NulledPositions, position) {
				values[ordinal] = value.Null
			}
		}
		if _, err := w.UpdateColumns(child, values, f.child.NewRowAssignment(f.Columns)); err != nil {
			return err
		}
	}
	return nil
}

func (f *foreignKey) newChildCheck(ctx *eval.Context) Check {
	return func(index int, values, old []value.Value) (bool, error) {
		if old != nil {
			return f.keepsEarlierViolation(ctx, index, values, old)
		}
		result, err := f.childChecks[index].evaluate(ctx, f.child, values)
		return result.IsNull() || result.GetBool(), ConvertStagedError(ctx, f.child.Definition, f.child.Definition.Checks[index].IsValidating, err)
	}
}

func (f *foreignKey) keepsEarlierViolation(ctx *eval.Context, index int, values, old []value.Value) (bool, error) {
	if f.keptViolationTest.Load() == nil {
		test, err := ctx.CompileKeptViolationTest(ctx.Catalog, f.child.Definition)
		if err != nil {
			return false, err
		}
		f.keptViolationTest.Store(&test)
	}
	return (*f.keptViolationTest.Load())(index, values, old), nil
}

// IsDeferred implements eval.DeferredCheck.
func (c pendingCheck) IsDeferred(ctx *eval.Context) bool {
	return ctx.IsDeferredKey(c.key.child.Definition, c.key.ForeignKey)
}

// Run implements eval.DeferredCheck.
func (c pendingCheck) Run(ctx *eval.Context) error {
	require := c.requireNoChildren
	if c.childKey != nil {
		require = c.requireParent
	}
	return ConvertStagedError(ctx, c.key.child.Definition, c.key.IsValidating, require(ctx))
}

// IsSatisfiedByTruncation implements eval.DeferredCheck. PostgreSQL queues such a check on the parent, and so refuses to truncate that.
func (c pendingCheck) IsSatisfiedByTruncation(tables []*catalog.Table) bool {
	return c.childKey == nil && catalog.ContainsTable(tables, c.key.child.Definition.ID) && !catalog.ContainsTable(tables, c.key.Parent)
}

const objectInUse sqlerr.Code = "55006"

// CheckCatalog implements eval.DeferredCheck. Run needs the constraint, and the relations that it searches.
func (c pendingCheck) CheckCatalog(next *catalog.Catalog) error {
	f := c.key
	child := next.GetTable(f.child.Definition.ID)
	if child == nil || next.IsDropped(f.childSearch.reader.getRelation()) ||
		!slices.ContainsFunc(child.ForeignKeys, func(key catalog.ForeignKey) bool {
			return key.Name == f.Name && key.Parent == f.Parent && key.ParentIndex == f.ParentIndex && (key.IsDeferrable || next.ClusterVersion < 5)
		}) {
		return sqlerr.New(objectInUse, `cannot run this statement while foreign key "%s" has pending checks`, f.Name).WithHint("Run SET CONSTRAINTS ALL IMMEDIATE first.")
	}
	return nil
}

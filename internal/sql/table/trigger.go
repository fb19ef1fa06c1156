package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// TriggerFunc runs a trigger on the typed rows old and next, either of which may be nil. A BEFORE trigger may modify
// next, and returns false to skip the operation.
type TriggerFunc func(ctx *eval.Context, event catalog.TriggerEvents, old, next []value.Value) (bool, error)

// Trigger is a compiled trigger.
type Trigger struct {
	Fire TriggerFunc
	// Matches evaluates the WHEN clause. It is nil if there is none, or if Fire does that.
	Matches TriggerFunc
	// MatchesOnSnapshot and FiresOnSnapshot give the STABLE functions in Matches and Fire the rows from the start of the statement.
	MatchesOnSnapshot, FiresOnSnapshot bool
	// SnapshotTables lists what those functions read while a foreign key action changes rows, and so not what an AFTER trigger reads.
	SnapshotTables        []*catalog.Table
	SnapshotNeedsPersonal bool
	// NeedsPersonal means that the personal values of the old row must be available.
	NeedsPersonal bool
	// PersonalOrdinals lists the personal columns that it reads of old or next.
	PersonalOrdinals []int

	isBefore bool
	// precedesForeignKeys is set for an AFTER trigger whose name sorts before those with which PostgreSQL enforces foreign keys.
	precedesForeignKeys bool
	// updateOrdinals holds the columns of UPDATE OF.
	updateOrdinals []int
}

// AttachTriggers makes the writers of t fire the triggers that event can reach: those of t, and those of the tables that
// its foreign key actions change. compile returns each of them. It must be called before t is shared.
func (t *Table) AttachTriggers(event catalog.TriggerEvents, compile func(*catalog.Table, *catalog.Trigger, catalog.TriggerEvents) Trigger) {
	if t.attachedEvents&event != 0 {
		return
	}
	t.attachedEvents |= event
	for i := range t.Definition.Triggers {
		definition := &t.Definition.Triggers[i]
		if definition.IsDisabled || definition.Events&event == 0 {
			continue
		}
		trigger := compile(t.Definition, definition, event)
		trigger.isBefore, trigger.precedesForeignKeys = definition.IsBefore, definition.Name < "RI_ConstraintTrigger"
		for _, name := range definition.UpdateColumns {
			trigger.updateOrdinals = append(trigger.updateOrdinals, t.Definition.FindColumn(name))
		}
		if t.triggers == nil {
			t.triggers = map[catalog.TriggerEvents][]Trigger{}
		}
		t.triggers[event] = append(t.triggers[event], trigger)
	}
	for _, key := range t.childKeys {
		action := map[catalog.TriggerEvents]catalog.DeleteAction{catalog.DeleteEvent: key.OnDelete, catalog.UpdateEvent: key.OnUpdate}[event]
		switch action {
		case catalog.Cascade:
			key.child.AttachTriggers(event, compile)
		case catalog.SetNull:
			key.child.AttachTriggers(catalog.UpdateEvent, compile)
		}
	}
}

// HasTriggers reports whether AttachTriggers has found a trigger of t itself.
func (t *Table) HasTriggers() bool { return t.triggers != nil }

// selectTriggers returns the BEFORE or AFTER triggers of event. assigned holds the columns that an UPDATE names.
func (t *Table) selectTriggers(event catalog.TriggerEvents, isBefore bool, assigned Assignment) (selected []Trigger) {
	for _, trigger := range t.triggers[event] {
		if trigger.isBefore == isBefore && (event != catalog.UpdateEvent || trigger.updateOrdinals == nil || slices.ContainsFunc(trigger.updateOrdinals, assigned.isExplicit)) {
			selected = append(selected, trigger)
		}
	}
	return selected
}

// newActionSnapshot returns the snapshot of a foreign key action on t, which is a statement of its own, or nil if no trigger needs one.
func (t *Table) newActionSnapshot() *eval.Snapshot {
	var tables []*catalog.Table
	var flags kv.Flags
	for _, trigger := range slices.Concat(t.triggers[catalog.UpdateEvent], t.triggers[catalog.DeleteEvent]) {
		if tables = append(tables, trigger.SnapshotTables...); trigger.SnapshotNeedsPersonal {
			flags = kv.WithPersonal
		}
	}
	if tables == nil {
		return nil
	}
	return eval.NewSnapshot(tables, flags)
}

// callTrigger runs function, which is part of a trigger. Its statements are not rows of the COPY that fired it.
func callTrigger(ctx *eval.Context, function TriggerFunc, keepsSnapshot bool, event catalog.TriggerEvents, old, next []value.Value) (bool, error) {
	isCopyRunning, snapshot := ctx.Copy.IsRunning, ctx.StatementSnapshot
	defer func() { ctx.Copy.IsRunning, ctx.StatementSnapshot = isCopyRunning, snapshot }()
	if ctx.Copy.IsRunning = false; !keepsSnapshot {
		ctx.StatementSnapshot = nil
	}
	return function(ctx, event, old, next)
}

func (t *Trigger) isMatching(ctx *eval.Context, event catalog.TriggerEvents, old, next []value.Value) (bool, error) {
	if t.Matches == nil {
		return true, nil
	}
	return callTrigger(ctx, t.Matches, t.MatchesOnSnapshot, event, old, next)
}

// fireBeforeTriggers runs triggers in order, until one skips the operation.
func fireBeforeTriggers(ctx *eval.Context, triggers []Trigger, event catalog.TriggerEvents, old, next []value.Value) (bool, error) {
	for _, trigger := range triggers {
		if isMatch, err := trigger.isMatching(ctx, event, old, next); err != nil {
			return false, err
		} else if !isMatch {
			continue
		}
		if proceeds, err := callTrigger(ctx, trigger.Fire, trigger.FiresOnSnapshot, event, old, next); err != nil || !proceeds {
			return false, err
		}
	}
	return true, nil
}

// proposeRow is fireBeforeTriggers for a write of next. It returns 42501 if they have copied a new personal value of next to
// another data subject than that of the resulting row, even if they skip the write. A skipped row that would have been a new subject
// binds its values to none.
func (t *Table) proposeRow(ctx *eval.Context, triggers []Trigger, event catalog.TriggerEvents, old, next []value.Value) (proceeds bool, _ error) {
	if ctx.ClusterVersion < 5 || triggers == nil || t.personalColumns == nil {
		return fireBeforeTriggers(ctx, triggers, event, old, next)
	}
	copies, err := ctx.TrackCopies(next, func() (err error) {
		proceeds, err = fireBeforeTriggers(ctx, triggers, event, old, next)
		return err
	})
	if !proceeds && old != nil {
		next = old
	}
	// A row with NULL in its key has no subject, and is never stored.
	if err != nil || copies == nil || hasNull(next, t.Definition.PrimaryKey) {
		return proceeds, err
	}
	key, err := t.buildRowKey(ctx, next)
	if err == nil && !proceeds && old == nil && t.Definition.Subject == t.Definition.ID && t.ownerColumns == nil &&
		!slices.ContainsFunc(copies, func(copied value.Reference) bool { return copied.Key.GetHome() != key.GetHome() }) {
		if subjectRows, err := collectRows(ctx, txn.NewPrefixSpan(key.PartitionPrefix()), 0, 1); err != nil || subjectRows == nil {
			return false, err
		}
	}
	for i := 0; i < len(copies) && err == nil; i++ {
		if eval.CheckSubject(value.NewReference(copies[i]), key, t.Definition.Subject) != nil {
			err = t.checkSameOwner(ctx, copies[i], false, key, next)
		}
	}
	return proceeds && err == nil, err
}

// FireBeforeInsert must precede Insert and FindConflict. It may modify values, and returns false to skip the row.
func (w *Writer) FireBeforeInsert(values []value.Value) (bool, error) {
	if w.table.triggers == nil {
		return true, nil
	}
	triggers := w.table.selectTriggers(catalog.InsertEvent, true, Assignment{})
	// A trigger that reads the text of a reference could turn it into one that Insert does not recognize.
	readColumns := allColumnsSet
	if w.ctx.ClusterVersion >= 5 {
		readColumns = newColumnSet()
		for _, trigger := range triggers {
			readColumns |= newColumnSet(trigger.PersonalOrdinals...)
		}
	}
	if err := w.table.replaceReferenceTexts(w.ctx, Stored{}, values, readColumns); err != nil {
		return false, err
	}
	return w.table.proposeRow(w.ctx, triggers, catalog.InsertEvent, nil, values)
}

// loadPersonalValues reads the personal values of old, if a trigger of event needs them.
func (t *Table) loadPersonalValues(ctx *eval.Context, event catalog.TriggerEvents, old Stored) (err error) {
	if slices.ContainsFunc(t.triggers[event], func(trigger Trigger) bool { return trigger.NeedsPersonal }) {
		_, err = getRow(ctx, old.Key, kv.ForWrite|kv.WithPersonal)
	}
	return err
}

// updateWithTriggers is UpdateColumns for a table that has triggers.
func (w *Writer) updateWithTriggers(old Stored, values []value.Value, assignment Assignment) (Stored, error) {
	t, applied := w.table, assignment
	if err := t.loadPersonalValues(w.ctx, catalog.UpdateEvent, old); err != nil {
		return Stored{}, err
	}
	if triggers := t.selectTriggers(catalog.UpdateEvent, true, assignment); triggers != nil {
		if err := w.checkBeforeTriggers(old, "updated"); err != nil {
			return Stored{}, err
		}
		proposed := t.completeRow(w.ctx, old, values, assignment.columns)
		// A trigger must see the value of a column that keeps it, and not the text of its reference.
		if err := t.replaceReferenceTexts(w.ctx, old, proposed, assignment.columns); err != nil {
			return Stored{}, err
		}
		values = slices.Clone(proposed)
		if proceeds, err := t.proposeRow(w.ctx, triggers, catalog.UpdateEvent, t.decodeAll(w.ctx, old), values); !proceeds {
			return Stored{}, err
		}
		applied = t.NewRowAssignment(slices.DeleteFunc(t.ListAllColumns(), func(ordinal int) bool {
			return !assignment.isExplicit(ordinal) && values[ordinal] == proposed[ordinal]
		}))
	}
	checkIndex := len(w.pending)
	next, err := w.updateRow(old, values, applied)
	if err == nil {
		err = w.queueTriggers(t, checkIndex, catalog.UpdateEvent, assignment, old, next)
	}
	return next, err
}

// fireBeforeDelete returns false to keep old, a row of t.
func (w *Writer) fireBeforeDelete(t *Table, old Stored) (bool, error) {
	if t.triggers == nil {
		return true, nil
	}
	if err := t.loadPersonalValues(w.ctx, catalog.DeleteEvent, old); err != nil {
		return false, err
	}
	triggers := t.selectTriggers(catalog.DeleteEvent, true, Assignment{})
	if triggers == nil {
		return true, nil
	}
	if err := w.checkBeforeTriggers(old, "deleted"); err != nil {
		return false, err
	}
	return fireBeforeTriggers(w.ctx, triggers, catalog.DeleteEvent, t.decodeAll(w.ctx, old), nil)
}

// checkBeforeTriggers keeps an outdated OLD from the BEFORE triggers, which may act on it and then skip the write.
func (w *Writer) checkBeforeTriggers(old Stored, verb string) error {
	if w.ctx.ClusterVersion < 5 {
		return nil
	}
	return w.checkUnmodified(old, verb)
}

// queueTriggers queues the AFTER triggers whose conditions hold for a change from old to next. The foreign key work of that change
// starts at checkIndex of pending.
func (w *Writer) queueTriggers(t *Table, checkIndex int, event catalog.TriggerEvents, assigned Assignment, old, next Stored) error {
	if t.triggers == nil {
		return nil
	}
	decodeRow := func(ctx *eval.Context, stored Stored) []value.Value {
		if !stored.Exists() {
			return nil
		}
		return t.decodeAll(ctx, stored)
	}
	isQueued := false
	for _, trigger := range t.selectTriggers(event, false, assigned) {
		if trigger.Matches != nil {
			if isMatch, err := trigger.isMatching(w.ctx, event, decodeRow(w.ctx, old), decodeRow(w.ctx, next)); err != nil {
				return err
			} else if !isMatch {
				continue
			}
		}
		firing := pendingCheck{fireTrigger: func(ctx *eval.Context) error {
			_, err := callTrigger(ctx, trigger.Fire, trigger.FiresOnSnapshot, event, decodeRow(ctx, old), decodeRow(ctx, next))
			return err
		}}
		if isQueued = true; !trigger.precedesForeignKeys || w.ctx.ClusterVersion < 5 {
			checkIndex = len(w.pending)
		}
		w.pending, checkIndex = slices.Insert(w.pending, checkIndex, firing), checkIndex+1
	}
	if !isQueued {
		return nil
	}
	return w.ctx.ReserveMemory(len(old.Row) + len(next.Row))
}

// fireOrPostpone runs the AFTER trigger of c, except that one of a COPY waits for its last row.
func (c pendingCheck) fireOrPostpone(ctx *eval.Context) error {
	if !ctx.Copy.IsRunning {
		return c.fireTrigger(ctx)
	}
	ctx.Copy.PostponedChecks = append(ctx.Copy.PostponedChecks, eval.PostponedCheck{RowNumber: ctx.Copy.RowCount, Run: c.fireTrigger})
	return nil
}

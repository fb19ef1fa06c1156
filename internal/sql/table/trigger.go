package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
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
	// NeedsPersonal means that the personal values of the old row must be available.
	NeedsPersonal bool

	isBefore bool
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
		trigger.isBefore = definition.IsBefore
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

// fireTriggers runs triggers in order, until a BEFORE trigger skips the operation.
func fireTriggers(ctx *eval.Context, triggers []Trigger, event catalog.TriggerEvents, old, next []value.Value) (bool, error) {
	// The statements of a trigger see all writes so far, and are not rows of the COPY that fired it.
	isCopyRunning, snapshot := ctx.Copy.IsRunning, ctx.StatementSnapshot
	ctx.Copy.IsRunning, ctx.StatementSnapshot = false, nil
	defer func() { ctx.Copy.IsRunning, ctx.StatementSnapshot = isCopyRunning, snapshot }()
	for _, trigger := range triggers {
		if proceeds, err := trigger.Fire(ctx, event, old, next); err != nil || trigger.isBefore && !proceeds {
			return false, err
		}
	}
	return true, nil
}

// FireBeforeInsert must precede Insert and FindConflict. It may modify values, and returns false to skip the row.
func (w *Writer) FireBeforeInsert(values []value.Value) (bool, error) {
	if w.table.triggers == nil {
		return true, nil
	}
	// A trigger could turn the text of a reference into one that Insert does not recognize.
	if err := w.table.replaceReferenceTexts(w.ctx, Stored{}, values, allColumnsSet); err != nil {
		return false, err
	}
	return fireTriggers(w.ctx, w.table.selectTriggers(catalog.InsertEvent, true, Assignment{}), catalog.InsertEvent, nil, values)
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
		proposed := t.completeRow(w.ctx, old, values, assignment.columns)
		// A trigger must see the value of a column that keeps it, and not the text of its reference.
		if err := t.replaceReferenceTexts(w.ctx, old, proposed, assignment.columns); err != nil {
			return Stored{}, err
		}
		values = slices.Clone(proposed)
		if proceeds, err := fireTriggers(w.ctx, triggers, catalog.UpdateEvent, t.decodeAll(w.ctx, old), values); !proceeds {
			return Stored{}, err
		}
		applied = t.NewRowAssignment(slices.DeleteFunc(t.ListAllColumns(), func(ordinal int) bool {
			return !assignment.isExplicit(ordinal) && values[ordinal] == proposed[ordinal]
		}))
	}
	next, err := w.updateRow(old, values, applied)
	if err == nil {
		err = w.queueTriggers(t, catalog.UpdateEvent, assignment, old, next)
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
	return fireTriggers(w.ctx, t.selectTriggers(catalog.DeleteEvent, true, Assignment{}), catalog.DeleteEvent, t.decodeAll(w.ctx, old), nil)
}

// queueTriggers queues the AFTER triggers of a change from old to next, behind the foreign key work of that change.
func (w *Writer) queueTriggers(t *Table, event catalog.TriggerEvents, assigned Assignment, old, next Stored) error {
	if t.triggers == nil {
		return nil
	}
	triggers := t.selectTriggers(event, false, assigned)
	if triggers == nil {
		return nil
	}
	w.pending = append(w.pending, pendingCheck{fireTriggers: func(ctx *eval.Context) error {
		var rows [2][]value.Value
		for i, stored := range [...]Stored{old, next} {
			if stored.Exists() {
				rows[i] = t.decodeAll(ctx, stored)
			}
		}
		_, err := fireTriggers(ctx, triggers, event, rows[0], rows[1])
		return err
	}})
	return w.ctx.ReserveMemory(len(old.Row) + len(next.Row))
}

// fireOrPostpone runs the AFTER triggers of c, except that those of a COPY wait for its last row.
func (c pendingCheck) fireOrPostpone(ctx *eval.Context) error {
	if !ctx.Copy.IsRunning {
		return c.fireTriggers(ctx)
	}
	ctx.Copy.PostponedChecks = append(ctx.Copy.PostponedChecks, eval.PostponedCheck{RowNumber: ctx.Copy.RowCount, Run: c.fireTriggers})
	return nil
}

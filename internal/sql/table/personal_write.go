package table

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// checkSubjects keeps each assigned personal value within one data subject, where an erasure finds it. It
// returns the ordinals whose values come from another partition of that subject, and so need copyValues.
// hasNewOwner is set if the write sets or changes the row's owner link.
func (t *Table) checkSubjects(ctx *eval.Context, key txn.Key, values []value.Value, assigned columnSet, hasNewOwner bool) (copied []int, err error) {
	for _, ordinal := range t.personalColumns {
		v := values[ordinal]
		if v.IsNull() || !assigned.contains(ordinal) {
			continue
		}
		if key.GetHome() == ctx.GetWorld() {
			return nil, sqlerr.New(sqlerr.InsufficientPrivilege, `personal column "%s" must be null in a row of home "%s"`,
				t.Definition.Columns[ordinal].Name, txn.WorldName)
		}
		if !v.IsReference() {
			return nil, sqlerr.New(sqlerr.InternalError, `personal column "%s" received a plain value`, t.Definition.Columns[ordinal].Name)
		}
		if err := ctx.AdmitValue(v.GetReference()); err != nil {
			return nil, err
		}
		isDetached, err := isDetachedValue(ctx, v.GetReference())
		if err != nil {
			return nil, err
		}
		if len(ctx.ProposalCopies) > 0 {
			ctx.RecordCopy(v.GetReference(), key, t.Definition.Subject)
		}
		if eval.CheckSubject(v, key, t.Definition.Subject) != nil {
			copied = append(copied, ordinal)
		} else if !isDetached && (!hasNewOwner || v.GetReference().Key == nil) {
			continue
		}
		if err := t.checkSameOwner(ctx, v.GetReference(), isDetached, key, values); err != nil {
			return nil, err
		}
	}
	return copied, nil
}

// checkSameOwner returns 42501 unless owner links lead from the row of source and from values, which are
// yet to be written at key, to the same data subject. isDetached is the result of isDetachedValue.
func (t *Table) checkSameOwner(ctx *eval.Context, source value.Reference, isDetached bool, key txn.Key, values []value.Value) error {
	if ctx.IsVersion1 || source.Subject == eval.SeveralSubjects || source.Key.GetHome() != key.GetHome() {
		return eval.NewOtherSubjectError()
	}
	sourceKeys, isOrphan, err := listSubjectKeys(ctx, source.Key, nil)
	if err != nil {
		return err
	}
	targetKeys, err := ctx.Catalog.ListSubjectKeys(key, func(rowKey txn.Key) (row.Row, error) {
		if !bytes.Equal(rowKey, key) {
			return getRow(ctx, rowKey, 0)
		}
		ownerFields, _ := t.encodeRow(values, nil, t.ownerSet)
		return ownerFields, nil
	})
	if err != nil {
		return err
	}
	// Without its owner, the row of source has only its former subject.
	isOrphan = isOrphan && ctx.ClusterVersion >= 5 && ctx.DetachedPartitions.ContainsRow(source.Key)
	if !isOrphan && !eval.HaveSameSubject(sourceKeys, targetKeys) {
		return eval.NewOtherSubjectError()
	} else if isOrphan || isDetached {
		return ctx.CheckFormerSubject(source.Key, targetKeys)
	}
	return nil
}

// copyValues gives the values at ordinals new references, for the row at key.
func copyValues(ctx *eval.Context, key txn.Key, values []value.Value, ordinals []int) (err error) {
	for i := 0; i < len(ordinals) && err == nil; i++ {
		values[ordinals[i]], err = ctx.CopyValue(values[ordinals[i]], key)
	}
	return err
}

// replaceReferenceTexts handles each assigned value that is the text of a reference. If that is the
// column's reference in old, the column keeps its value, and otherwise the result is 42501. old is the
// zero Stored for a new row.
func (t *Table) replaceReferenceTexts(ctx *eval.Context, old Stored, values []value.Value, assigned columnSet) error {
	for _, ordinal := range t.personalColumns {
		if !assigned.contains(ordinal) || !eval.IsReferenceText(values[ordinal]) {
			continue
		}
		current := value.Null
		if old.Exists() {
			current = t.decodeAll(ctx, old)[ordinal]
		}
		isCurrent, err := ctx.MatchReferenceText(values[ordinal], current)
		if err != nil {
			return err
		}
		if !isCurrent {
			return sqlerr.New(sqlerr.InsufficientPrivilege, `a reference cannot be stored as the value of personal column "%s"`, t.Definition.Columns[ordinal].Name).
				WithHint("Only the column's own current reference may be written, and it keeps the value. Read the row again, or do not assign the column.")
		}
		values[ordinal] = current
	}
	return nil
}

// checkRegionColumns refuses a change that puts a personal value beside the name of another home than the
// table's. Only program version 1 creates a table that has such columns.
func (t *Table) checkRegionColumns(ctx *eval.Context, values []value.Value, changed columnSet) error {
	for _, regionColumn := range t.regionColumns {
		region, homeName := values[regionColumn], ctx.GetHomeName(t.Definition.Home)
		if ctx.IsVersion1 || region.IsNull() || region.GetText() == homeName {
			continue
		}
		if slices.ContainsFunc(t.personalColumns, func(ordinal int) bool {
			return !values[ordinal].IsNull() && changed&newColumnSet(ordinal, regionColumn) != 0
		}) {
			return sqlerr.New(sqlerr.InsufficientPrivilege, `table "%s" is homed in region "%s", and cannot store a personal value in a row whose column "%s" is "%s"`,
				t.Definition.Name, homeName, t.Definition.Columns[regionColumn].Name, region).
				WithHint("Use a table whose primary key starts with the region column.")
		}
	}
	return nil
}

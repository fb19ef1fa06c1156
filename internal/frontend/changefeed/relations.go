package changefeed

import (
	"cmp"
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// relation is a table as the changes of some eras have it.
type relation struct {
	*catalog.Table
	// definitions is the catalog of Table.
	definitions *catalog.Catalog
	// unstaged is the table before the staged change that writes its rows, or nil.
	unstaged *catalog.Table
	// operations is empty unless the table is published.
	operations []string
	// isRewritten means that the changes only repeat the rows in the form of a staged change, which a subscriber runs itself.
	isRewritten bool
	// isDescribed is set once the client has its Relation message.
	isDescribed bool
}

// loadRelations sets relations for the version of the history that is in use. A staged change writes its locked and its new
// tables under the definitions of its outcome. Other transactions write all others under the current ones.
func (d *decoder) loadRelations(ctx context.Context) error {
	current := d.history.GetCatalog()
	outcome, err := d.history.LoadStageOutcome(ctx)
	if err != nil {
		return err
	}
	// Before version 5 the outcome has all tables. Every gateway must number the same changes.
	isStaged := func(t *catalog.Table) bool {
		return outcome != current && (t == nil || t.IsLocked || current.ClusterVersion < 5)
	}
	d.point.NextRelationID = current.GetSlotRelationID()
	d.relations, d.uniqueIndexes = map[txn.RelationID]*relation{}, map[txn.RelationID]uniqueIndex{}
	for _, t := range current.ListTables() {
		if !isStaged(t) {
			d.addRelation(&relation{Table: t, definitions: current})
		}
	}
	for _, t := range outcome.ListTables() {
		if isStaged(current.FindTableByIdentity(t.GetIdentity())) {
			d.addRelation(&relation{Table: t, definitions: outcome, unstaged: current.Stage.Base.GetTable(t.ID)})
		}
	}
	return nil
}

func (d *decoder) addRelation(r *relation) {
	for _, object := range d.publications {
		if publication := cmp.Or(r.definitions.FindObject(object.Kind, "", object.Name), object).Publication; publication.HasTable(r.Table) {
			r.operations = append(r.operations, publication.Operations...)
		}
	}
	if !slices.ContainsFunc(d.listHomes(), r.MayHaveRowsIn) {
		return
	}
	d.relations[r.ID], r.isRewritten = r, d.isOnlyRewritten(r)
	for _, index := range r.Indexes {
		if index.IsUnique && !index.IsPersonal && len(r.operations) > 0 && d.history.GetCatalog().ClusterVersion >= 5 {
			d.uniqueIndexes[index.ID] = uniqueIndex{index, r}
		}
	}
}

// isOnlyRewritten returns r.isRewritten. It follows from the pending work of r, since no statement of a stage uses a table with such work.
func (d *decoder) isOnlyRewritten(r *relation) bool {
	current := d.history.GetCatalog()
	// An initial copy reads its remaining rows in the new form, so the earlier ones must be sent in that form too.
	if r.definitions == current || current.ClusterVersion < 5 || d.point.IsCopyPending() {
		return false
	}
	pending := current.Stage.Next.GetTable(r.ID)
	// The stage may also have created or truncated the table.
	if pending == nil || current.Stage.Base.GetTable(cmp.Or(pending.CopiedFrom, pending.ID)) == nil {
		return false
	}
	isFilled := func(column catalog.Column) bool { return column.FillExpression != "" }
	if pending.CopiedFrom == 0 {
		// A subscriber can repeat a conversion, but not a volatile default.
		return slices.ContainsFunc(pending.Columns, isFilled) &&
			!slices.ContainsFunc(pending.Columns, func(column catalog.Column) bool { return isFilled(column) && column.ConvertedFrom == nil })
	}
	// A primary key may move rows to another home.
	if pending.Kind == catalog.HomedByColumn {
		return false
	}
	// It also changes their slices and their references. Sending the rows again needs both operations.
	benefitsFromResending := d.stream.isSliced() || slices.ContainsFunc(pending.Columns, func(column catalog.Column) bool { return isFilled(column) || column.Type.IsPersonal })
	return !benefitsFromResending || !slices.Contains(r.operations, catalog.TruncateOperation) || !slices.Contains(r.operations, catalog.InsertOperation)
}

// findStoredColumn returns the column that has the value of the one at ordinal, in a row with fieldCount fields. A row that a
// change of type has yet to convert ends before the new field.
func (r *relation) findStoredColumn(ordinal, fieldCount int) *catalog.Column {
	column := &r.Columns[ordinal]
	if r.unstaged == nil || column.Field < max(fieldCount, r.unstaged.FieldCount) {
		return column
	}
	if earlier := r.unstaged.GetAttributeOrdinal(r.GetAttributeNumber(ordinal)); earlier < len(r.unstaged.GetVisibleColumns()) {
		return &r.unstaged.Columns[earlier]
	}
	return column
}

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
	// isRewritten means that a staged change writes all rows again. isResent makes the slot send those writes, and no ordered changes.
	// Both are false before cluster version 5.
	isRewritten, isResent bool
	// truncated is the table as a Truncate message describes the statement that gave it its ID. It is nil if the slot sends none.
	truncated *relation
	// truncationOverrides is that of the catalog.Layout of that statement.
	truncationOverrides []catalog.PublishedOperations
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
	service, applied := d.stream.service, d.publications
	if d.stream.Output == nil {
		applied = nil // those of a TableSync are no client's
	}
	d.point.NextRelationID, d.point.HasWorld = current.GetSlotRelationID(), service.readsWorld(current, applied) || service.readsWorld(outcome, applied)
	d.relations, d.foreignRelations, d.described = map[txn.RelationID]*relation{}, map[txn.RelationID]*relation{}, map[uint32]*relation{}
	if d.stageOutcome = nil; outcome != current {
		d.stageOutcome = outcome
	}
	for _, t := range current.ListTables() {
		if !isStaged(t) {
			d.addRelation(&relation{Table: t, definitions: current})
		}
	}
	for _, t := range outcome.ListTables() {
		if !isStaged(current.FindTableByIdentity(t.GetIdentity())) {
			continue
		}
		r := d.addRelation(&relation{Table: t, definitions: outcome, unstaged: current.Stage.Base.GetTable(t.ID)})
		if current.ClusterVersion < 5 || d.relations[t.ID] == nil {
			continue
		}
		r.unstaged = cmp.Or(r.unstaged, current.Stage.Base.GetTable(t.KeylessID))
		if err := d.classifyRewrite(r, current); err != nil {
			return err
		}
	}
	for _, relations := range []map[txn.RelationID]*relation{d.relations, d.foreignRelations} {
		for _, r := range relations {
			if err := d.resolveTruncation(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// addRelation returns r.
func (d *decoder) addRelation(r *relation) *relation {
	if r.operations = d.listOperations(r.definitions, r.Table, nil); slices.ContainsFunc(d.listHomes(), r.MayHaveRowsIn) {
		d.relations[r.ID] = r
	} else {
		d.foreignRelations[r.ID] = r
	}
	return r
}

// listOperations returns those that the slot sends for t. overrides is that of a catalog.Layout.
func (d *decoder) listOperations(definitions *catalog.Catalog, t *catalog.Table, overrides []catalog.PublishedOperations) (operations []string) {
	for _, object := range d.publications {
		operations = append(operations, resolveOperations(cmp.Or(definitions.FindObject(object.Kind, "", object.Name), object), t, overrides)...)
	}
	return operations
}

func resolveOperations(object *catalog.Object, t *catalog.Table, overrides []catalog.PublishedOperations) []string {
	if index := slices.IndexFunc(overrides, func(o catalog.PublishedOperations) bool { return o.Publication == object.Name }); index >= 0 {
		return overrides[index].Operations
	}
	return object.Publication.ListOperations(t)
}

// applyLayout returns r as the statement with layout saw it. committed is the catalog after its transaction.
func (d *decoder) applyLayout(r *relation, layout catalog.Layout, committed *catalog.Catalog) *relation {
	earlier, t := *r.Table, layout.Table
	earlier.Schema, earlier.Name = cmp.Or(t.Schema, r.Schema), cmp.Or(t.Name, r.Name)
	earlier.Kind, earlier.Columns, earlier.PrimaryKey, earlier.PrimaryKeyName = t.Kind, t.Columns, t.PrimaryKey, t.PrimaryKeyName
	return &relation{Table: &earlier, definitions: r.definitions, operations: d.listOperations(committed, &earlier, layout.Overrides)}
}

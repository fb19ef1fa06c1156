package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// truncateTables gives each table new, empty relations, and so writes no homed row.
func (e *execution) truncateTables(statement *pg_query.TruncateStmt) error {
	tables, err := e.listTruncatedTables(statement)
	if err != nil {
		return err
	}
	if err := e.recordTruncations(tables); err != nil {
		return err
	}
	if e.ctx.ClusterVersion >= 5 {
		if err := e.ctx.DiscardSatisfiedChecks(tables); err != nil {
			return err
		}
		for _, t := range tables {
			e.change.RecordGenerationTruncation(e.Catalog, t, e.ctx.Now)
		}
	}
	before := e.Catalog
	for _, listed := range tables {
		t := e.Catalog.GetTable(listed.ID).Publish()
		t.DroppedPersonalCount, t.TrackedDropCount, t.KeylessID = 0, 0, 0
		e.assignOID(t)
		for ordinal := range t.Columns {
			t.Columns[ordinal].MissingField = nil
			if sequence := e.Catalog.FindOwnedSequence(t, ordinal); sequence != nil && statement.RestartSeqs {
				restarted := *sequence
				e.restartSequence(&restarted, sequence.Start)
				e.change.PutSequence(&restarted)
			}
		}
		t.LastTruncation = e.Catalog.DescribeTruncation(t, statement.RestartSeqs, before.CollectParentHomes(before.GetTable(listed.ID), tables))
		if err := e.saveChange(); err != nil {
			return err
		}
		if err := cmp.Or(e.deleteGlobalRows(t, t.ID), e.replaceStorage(t)); err != nil {
			return err
		}
	}
	e.reassignSubjects()
	return nil
}

// listTruncatedTables returns the tables of statement, and for CASCADE all that reference them.
func (e *execution) listTruncatedTables(statement *pg_query.TruncateStmt) ([]*catalog.Table, error) {
	var tables []*catalog.Table
	for _, relation := range statement.Relations {
		t, err := e.resolveTable(relation.GetRangeVar())
		if err != nil {
			return nil, err
		}
		if !slices.Contains(tables, t) {
			tables = append(tables, t)
		}
	}
	for i := 0; i < len(tables); i++ {
		for _, child := range e.Catalog.ListChildren(tables[i].ID) {
			if slices.Contains(tables, child) {
				continue
			}
			if statement.Behavior != pg_query.DropBehavior_DROP_CASCADE {
				return nil, sqlerr.New(sqlerr.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint").
					WithDetail(`Table "%s" references "%s".`, child.Name, tables[i].Name).
					WithHint(`Truncate table "%s" at the same time, or use TRUNCATE ... CASCADE.`, child.Name)
			}
			e.addNotice(`truncate cascades to table "%s"`, child.Name)
			tables = append(tables, child)
		}
	}
	return tables, nil
}

// replaceStorage gives t, which the caller owns, and its indexes new IDs, and saves it. The old
// relations are dropped. The caller deletes the rows of a global table, and reassigns the subjects.
func (e *execution) replaceStorage(t *catalog.Table) error {
	newID, indexIDs := e.change.AllocateID(), map[txn.RelationID]txn.RelationID{}
	for i, index := range t.Indexes {
		if err := e.deleteGlobalRows(t, index.ID); err != nil {
			return err
		}
		replaced := *index
		replaced.ID = e.change.AllocateID()
		t.Indexes[i], indexIDs[index.ID] = &replaced, replaced.ID
	}
	e.editReferences(t, func(key *catalog.ForeignKey) { key.Parent, key.ParentIndex = newID, indexIDs[key.ParentIndex] })
	for _, sequence := range e.Catalog.ListSequences() {
		if moved := *sequence; sequence.OwnerTable == t.ID {
			moved.OwnerTable = newID
			e.change.PutSequence(&moved)
		}
	}
	e.change.DropTable(t.ID)
	if t.Subject == t.ID {
		t.Subject = newID
	}
	if t.OriginalID == 0 && !e.ctx.IsVersion1 {
		t.OriginalID = t.ID
	}
	t.ID = newID
	e.change.PutTable(t.Clone())
	return e.saveChange()
}

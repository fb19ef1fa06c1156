package recovery

import (
	"bytes"
	"cmp"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The global log depends on the homes' logs too. It publishes a staged schema change once they have indexed, filled or
// validated their rows, and that work needs no certificate.

// SchemaChange describes a catalog.Stage that is published or still staged.
type SchemaChange struct {
	ID        int64    `json:"id"`
	StartedAt txn.Time `json:"started_at"`
	// Home is txn.Global if it is unknown.
	Home           txn.Home `json:"home"`
	HasHomedRecord bool     `json:"has_homed_record"`
	// WorkingHomes pass over their rows before the publication.
	WorkingHomes txn.HomeSet `json:"working_homes"`
	// MayMoveValues is set if the change drops a table or a column whose values it may have copied.
	MayMoveValues bool `json:"may_move_values"`
	// Tables names the tables whose rows the change uses.
	Tables []string `json:"tables"`
	// PublishedEra is 0 while the change is staged.
	PublishedEra txn.Era `json:"published_era"`
}

// FindSchemaEra returns txn.Batch.SchemaEra for the era of rows, which is nil if the node has not executed that era. Write sets
// depend on the catalog, on the generations of the sequences' counters, and on the backups for which they write holder rows.
func FindSchemaEra(rows *globallog.Snapshot) txn.Era {
	if rows == nil || clusterversion.GetActive() < 5 {
		return 0
	}
	counterRelation := sql.BuildCounterKey(txn.Global, 0).GetRelation()
	return max(1, rows.GetModifiedAt(catalog.RelationID).Era, rows.GetModifiedAt(counterRelation).Era, rows.GetModifiedAt(catalog.BackupRelation).Era)
}

// ListSchemaChanges returns ExecutorReport.SchemaChanges. It must follow BuildExecutorReport, and does not block the executor.
// An executor keeps every era that some home has not passed.
func (v VirtualNode) ListSchemaChanges(history *executor.Handle) (changes []SchemaChange, _ error) {
	var laterRows *globallog.Snapshot
	var later *catalog.Catalog
	for era := history.GetNewestEra(); era > 0; era-- {
		rows := history.GetGlobalSnapshot(era)
		if rows == nil {
			break
		}
		if later != nil && rows.GetModifiedAt(catalog.RelationID) == laterRows.GetModifiedAt(catalog.RelationID) {
			continue
		}
		current, err := catalog.Load(workspace.NewBuffer(rows))
		switch {
		case err != nil:
			return nil, err
		case current.Stage == nil:
		case later == nil:
			changes = append(changes, v.describeStage(current.Stage, 0))
		case isPublished(current.Stage, rows, laterRows, later):
			changes = append(changes, v.describeStage(current.Stage, era+1))
		}
		laterRows, later = rows, current
	}
	return changes, nil
}

// isPublished reports whether stage, which is in stagedRows, has taken effect in laterRows, whose catalog is later.
func isPublished(stage *catalog.Stage, stagedRows, laterRows *globallog.Snapshot, later *catalog.Catalog) bool {
	if later.Stage != nil {
		later = later.Stage.Base
	}
	isApplied := func(write workspace.Write) bool {
		// A Snapshot has no errors.
		before, _ := stagedRows.Get(write.Key, 0)
		after, _ := laterRows.Get(write.Key, 0)
		return bytes.Equal(after, write.Row) && !bytes.Equal(after, before)
	}
	// A publication rewrites the tables with pending work. A discard only keeps their fields allocated.
	isRedefined := func(staged *catalog.Table) bool {
		before, after := stage.Base.GetTable(staged.ID), later.GetTable(staged.ID)
		if before == nil || after == nil {
			return before != after
		}
		before = before.Clone()
		before.Version, before.FieldCount = after.Version, after.FieldCount
		return !reflect.DeepEqual(before, after.Clone())
	}
	return slices.ContainsFunc(stage.Writes, isApplied) || slices.ContainsFunc(stage.Next.ListPendingTables(), isRedefined)
}

func (v VirtualNode) describeStage(stage *catalog.Stage, publishedEra txn.Era) SchemaChange {
	change := SchemaChange{ID: stage.ID, StartedAt: stage.StartedAt, Home: stage.Home, HasHomedRecord: stage.HasHomedRecord, PublishedEra: publishedEra}
	losesValues := func(before *catalog.Table) bool {
		after := stage.Next.GetTable(before.ID)
		return after == nil || slices.ContainsFunc(before.Columns, func(column catalog.Column) bool {
			return !slices.ContainsFunc(after.Columns, func(kept catalog.Column) bool { return kept.Field == column.Field })
		})
	}
	change.MayMoveValues = slices.ContainsFunc(stage.Base.ListTables(), losesValues)
	for _, table := range stage.Next.ListPendingWork() {
		change.MayMoveValues = change.MayMoveValues || table.CopiedFrom != 0
		appendOnce(&change.Tables, "%s", table.Name)
		for home := range v.Topology.GetHomes().All() {
			if table.MayHaveRowsIn(home) {
				change.WorkingHomes = change.WorkingHomes.With(home)
			}
		}
	}
	for _, table := range filterSlice(stage.Next.ListTables(), func(t *catalog.Table) bool { return slices.Contains(stage.LockedTables, t.ID) }) {
		appendOnce(&change.Tables, "%s", table.Name)
	}
	return change
}

// mayHaveLostWork reports whether the publication of change may depend on batches that l has lost.
func (l *damagedLog) mayHaveLostWork(change SchemaChange) bool {
	home := l.stream.Home
	if home == txn.Global || l.confirmed.Seal.Era >= cmp.Or(change.PublishedEra, math.MaxUint32) {
		return false
	}
	if l.isEndProven {
		// A gateway learns of another home's work from its mirror, and the homed record is cross-border.
		return change.WorkingHomes.Contains(home) && (change.Home == home || change.Home == txn.Global)
	}
	return change.WorkingHomes.Contains(home) || change.HasHomedRecord
}

// listSchemaChanges returns the changes that the surviving logs publish, or may publish after the recovery.
func (a analysis) listSchemaChanges() []SchemaChange {
	changes := slices.Clone(a.findNewestViewsHolder().SchemaChanges)
	// No executor has reached these calls. The first finishes the staged change, if there is one, and any other may publish anything.
	for _, finish := range a.scans[txn.GlobalStream].StageFinishes {
		if index := slices.IndexFunc(changes, func(c SchemaChange) bool { return c.PublishedEra == 0 }); index >= 0 {
			changes[index].PublishedEra = finish.Era
		} else {
			changes = append(changes, SchemaChange{
				StartedAt: finish.Time, Home: txn.Global, WorkingHomes: ^txn.HomeSet(0), MayMoveValues: true, Tables: []string{"unknown tables"}, PublishedEra: finish.Era,
			})
		}
	}
	slices.SortStableFunc(changes, func(a, b SchemaChange) int { return cmp.Compare(a.StartedAt, b.StartedAt) })
	// A surviving decision of its homed record publishes a staged change.
	return filterSlice(changes, func(c SchemaChange) bool { return c.PublishedEra != 0 || c.HasHomedRecord })
}

// addSchemaChanges lists the schema changes that may take effect without their work in some home. One that may then
// delete values from before the end of that home's log is an obstacle.
func (a analysis) addSchemaChanges() {
	for _, change := range a.listSchemaChanges() {
		t := Transaction{ID: txn.ID{Serial: uint64(change.ID)}, Position: txn.Position{Time: change.StartedAt}, IsSchemaChange: true, Tables: change.Tables}
		for _, log := range filterSlice(a.damagedLogs, func(l *damagedLog) bool { return l.mayHaveLostWork(change) }) {
			appendOnce(&t.PartialHomes, "%s", log.longest.Home)
		}
		if len(t.PartialHomes) > 0 && change.MayMoveValues {
			appendOnce(&a.Obstacles, "The schema change of %s at %s may drop rows or columns whose copies %s may have lost. Start a node that has a longer copy of those logs, %s",
				strings.Join(t.Tables, ", "), formatTime(change.StartedAt), strings.Join(t.PartialHomes, ", "), lastResortAdvice)
		} else if len(t.PartialHomes) > 0 {
			a.InDoubt = append(a.InDoubt, t)
		}
	}
}

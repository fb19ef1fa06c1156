package repository

import (
	"maps"
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

var modelRegions = []string{"eu"}

// modelState is a database, and what its application knows of it. Copies may share store, which is never modified.
type modelState struct {
	store *kvtest.Store
	// tables holds the live tables by name, and droppedTables the last one that was dropped under each name.
	tables, droppedTables map[string]holder.Table
	rows                  map[modelKey]modelRow
	// lastEntities holds the entity of the last insertion of each key.
	lastEntities map[modelKey]entity
}

type modelKey struct {
	table holder.Table
	key   int64
}

// modelRow is a subject. owner is zero unless it is a card with an owner.
type modelRow struct {
	entity entity
	owner  modelKey
}

func (s modelState) clone() modelState {
	return modelState{s.store, maps.Clone(s.tables), maps.Clone(s.droppedTables), maps.Clone(s.rows), maps.Clone(s.lastEntities)}
}

// modelCluster runs the real SQL engine on a store in memory, and uses the real Repository.
type modelCluster struct {
	modelState
	model      *model
	id         string
	engine     *sql.Engine
	repository *Repository
	// era is that of every position. A recovery lowers it.
	era     txn.Era
	isDrill bool
	cursor  uint64
	// pending holds the erasures that the ledger lacks, in order.
	pending []modelErasure
	// unacknowledged holds the recorded erasures whose questions may have an answer in pending.
	unacknowledged []modelErasure
	// durableState is the state to which a recovery returns.
	durableState modelState
}

func (c *modelCluster) loadCatalog() *catalog.Catalog {
	return mustSucceed(c.engine.LoadCatalog(c.store))
}

// runCall returns the store after call, which runs as one transaction at a new time.
func (c *modelCluster) runCall(call sql.InternalCall) *kvtest.Store {
	now := c.model.advanceClock()
	transaction := c.engine.NewTransaction(sql.Environment{
		Now: now, Seed: uint64(now), Role: principal.Principal{User: "tester", IsUnregistered: true}.Encode(), ReferenceOwner: txn.ID{Origin: 1, Serial: uint64(now)},
	})
	before, store := c.loadCatalog(), c.store.Clone()
	store.Begin(0)
	prepared := mustSucceed(c.engine.Prepare(before, mustSucceed(parser.ParseInternal(call.Text)), nil))
	mustSucceed(transaction.Run(before, store, mustSucceed(transaction.Bind(prepared, call.Arguments)), sql.Reconnaissance))
	for _, pending := range transaction.GetCatalog().ListPendingTables() {
		context := &eval.Context{Store: store, Catalog: mustSucceed(c.engine.LoadCatalog(store)), Mode: eval.Reconnaissance, RegionNames: modelRegions, Oracle: &eval.Oracle{}}
		mustSucceed(0, ddl.CompleteTable(context, pending))
	}
	return store
}

func (c *modelCluster) executeStatement(text string) {
	c.model.logStep(c, "%s", text)
	c.store = c.runCall(sql.InternalCall{Text: text})
}

// putRows writes rows by key, and deletes the nil ones.
func (c *modelCluster) putRows(rows map[string]row.Row) {
	c.store = c.store.Clone()
	for key, stored := range rows {
		mustSucceed(0, c.store.Put(txn.Key(key), stored))
	}
}

// listCommits returns the erasures of the last transaction, whose result is store.
func (c *modelCluster) listCommits(store *kvtest.Store) (commits []Commit) {
	for key, stored := range store.All() {
		if !erasure.NewPendingSpan(0).Contains(key) || erasure.DecodeRow(stored).AcknowledgedAt != c.model.clock {
			continue
		}
		for index, request := range erasure.DecodeRow(stored).Requests {
			commits = append(commits, Commit{
				ID: string(key) + strconv.Itoa(index), Request: request, ChangeHolders: c.listChangeHolders(store, request),
				Position: txn.Position{Era: c.era, Time: c.model.clock}, InsertedBy: txn.Position{Era: c.era, Time: request.Last.Holder.Insertion.Time},
			})
			if c.model.hidesInsertions {
				commits[len(commits)-1].InsertedBy = MaxPosition
			}
		}
	}
	return commits
}

// ListRelatedSubjects implements Cluster.
func (c *modelCluster) ListRelatedSubjects(request holder.Request, backups []Backup) []holder.Subject {
	if c.model.defect == noRelatedTables {
		return []holder.Subject{request.Subject}
	}
	var tables [][]catalog.BackupTable
	for _, b := range backups {
		tables = append(tables, b.Tables)
	}
	return erasure.ListRelatedSubjects(c.loadCatalog(), request, tables)
}

// registerBackups gives the cluster the registry of backups, by which it resolves the name of a dropped table.
func (c *modelCluster) registerBackups(backups []*modelBackup) {
	rows := map[string]row.Row{}
	for _, b := range backups {
		var state int64
		if b.IsContinuous {
			state = catalog.ContinuousBackupState
		}
		registration := row.Row{}.AppendString(b.Name).AppendString(b.ID).AppendInt(0).AppendInt(0).AppendInt(state)
		rows[string(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString(b.Name))] = catalog.AppendBackupSummary(registration, b.Stamp.Position.Time, b.Tables)
	}
	c.putRows(rows)
}

// storedValue is a personal value. Each transaction writes at most one, so its time identifies that.
type storedValue struct {
	key       txn.Key
	writtenAt txn.Time
	// targets holds those whose secrets protect it.
	targets []holder.Target
	// isChange means that a continuous backup has it as a change.
	isChange bool
}

func (c *modelCluster) listValues() (values []storedValue) {
	definitions := c.loadCatalog()
	getRow := func(key txn.Key) (row.Row, error) { return c.store.Get(key, 0) }
	for key, stored := range c.store.All() {
		if definitions.GetTable(key.GetRelation()) == nil {
			continue
		}
		for reference := range stored.IterateReferences() {
			value := storedValue{key: key, writtenAt: txn.Time(reference.Owner.Serial)}
			for _, subjectKey := range mustSucceed(definitions.ListSubjectKeys(key, getRow)) {
				value.targets = append(value.targets, mustSucceed(definitions.ReadTarget(subjectKey, getRow)))
			}
			values = append(values, value)
		}
	}
	return values
}

// removeReferences returns stored with NULL for each personal value.
func removeReferences(stored row.Row) (result row.Row) {
	for len(stored) > 0 {
		field := stored[:stored.MeasureField()]
		if stored = stored[len(field):]; row.Tag(field[0]) == row.TagReference {
			field = row.Row{}.AppendNull()
		}
		result = slices.Concat(result, field)
	}
	return result
}

func mustSucceed[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

package schemachange

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// Transaction is a Session with a transaction that runs on a snapshot.
type Transaction interface {
	Session
	// GetBaseCatalog returns the catalog of the snapshot. GetCatalog adds the transaction's DDL to it.
	GetBaseCatalog() *catalog.Catalog
	GetCatalog() *catalog.Catalog
	GetRecorder() *workspace.Recorder
	// ListCalls returns the calls that have run.
	ListCalls() []*sql.Call
	HasIdempotencyKey() bool
	GetStartTime() txn.Time
	CountSavepoints() int
	// RunInternalCall runs call as the next of the transaction.
	RunInternalCall(call sql.InternalCall) error
	// ReuseDraws makes the next call draw the same values as the undone call at callIndex in ListCalls.
	ReuseDraws(callIndex int)
	// NoteDraw tells currval and lastval that the statement at order has drawn a value of sequence.
	NoteDraw(sequence *catalog.Sequence, drawn int64, order catalog.StatementOrder)
	// HasBufferedResets reports whether the record of the transaction must commit calls of setval.
	HasBufferedResets() bool
	// HasBufferedReset reports whether one of those is on sequence.
	HasBufferedReset(sequence catalog.Sequence) bool
	// WriteGlobalRecord sequences the calls in the global log.
	WriteGlobalRecord() ([]*sql.Result, error)
	// WriteHomedRecord sequences the calls in their homes, between leading and trailing. Its results are never
	// nil, and omit those of leading.
	WriteHomedRecord(leading []sql.InternalCall, trailing sql.InternalCall) ([]*sql.Result, error)
}

// Change is the schema change of one Transaction, from its first DDL to its commit.
type Change struct {
	coordinator *Coordinator
	transaction Transaction
	// usedTables holds the tables whose rows its statements may have read or written.
	usedTables map[txn.RelationID]bool
	// examined is the last statement that was added to usedTables. COPY repeats one for each row.
	examined            *sql.Prepared
	hasNotedHomedWrites bool
	// assumedHomes is those of the statements that were passed to AssumeStatement.
	assumedHomes txn.HomeSet
	// completions lists those that have succeeded. undoneCompletions has by table the one that the next must repeat.
	completions       []completion
	undoneCompletions map[txn.RelationID]completion
}

// BeginChange precedes the first DDL of t.
func (c *Coordinator) BeginChange(t Transaction) *Change {
	change := &Change{coordinator: c, transaction: t, usedTables: map[txn.RelationID]bool{}, undoneCompletions: map[txn.RelationID]completion{}}
	for _, earlier := range t.ListCalls() {
		change.addUsedTables(earlier.Prepared.ListTables())
	}
	return change
}

// RunDefinition returns the result of run, which runs statement, which is DDL, in the transaction.
func (c *Change) RunDefinition(statement *parser.Statement, run func() (*sql.Result, error)) (*sql.Result, error) {
	c.examined = nil
	mayNeedFill := (*catalog.Catalog).HasPendingDraws
	if ddl.MayNeedCurrentRows(statement.Node) {
		mayNeedFill = (*catalog.Catalog).HasPendingRewrite
	}
	result, err := c.runAfterNeededFills(mayNeedFill, func() (*sql.Result, error) {
		if !c.hasNotedHomedWrites && c.mayHaveHomedWrites() {
			if err := c.transaction.RunInternalCall(sql.NewHomedWriteNote()); err != nil {
				return nil, err
			}
			c.hasNotedHomedWrites = true
		}
		return run()
	})
	if err != nil {
		return nil, err
	}
	return result, c.completeUsedTables()
}

// HasExamined reports whether prepared, which may be nil, can run without ExamineStatement.
func (c *Change) HasExamined(prepared *sql.Prepared) bool {
	return prepared != nil && prepared == c.examined
}

// ExamineStatement precedes a statement other than DDL. The pending work of a table that it uses cannot wait
// for the commit, so it is done in the transaction.
func (c *Change) ExamineStatement(prepared *sql.Prepared) error {
	if len(prepared.ListTables()) == 0 {
		c.examined = nil // ROLLBACK TO may restore pending work
		return nil
	}
	c.examined = prepared
	c.addUsedTables(prepared.ListTables())
	return c.completeUsedTables()
}

// AssumeStatement is ExamineStatement for a statement that only the homed record runs, and that may use homes.
func (c *Change) AssumeStatement(prepared *sql.Prepared, homes txn.HomeSet) error {
	if c.HasExamined(prepared) {
		return nil
	}
	c.assumedHomes |= homes
	return c.ExamineStatement(prepared)
}

// RunStatement returns the result of run, which runs prepared, a statement other than DDL, in the transaction.
func (c *Change) RunStatement(prepared *sql.Prepared, run func() (*sql.Result, error)) (*sql.Result, error) {
	if prepared.Statement.IsInternal {
		defer c.noteSavepointChange(prepared.IsSavepointRollback())
	}
	if !prepared.CallsSessionFunction() {
		return run()
	}
	return c.runAfterNeededFills((*catalog.Catalog).HasPendingDraws, run)
}

// runAfterNeededFills returns the result of run. If that fails with Table.NewUnfilledError, it is undone, and repeated
// after the pending work of that table. mayNeedFill reports whether it can fail so in a catalog.
func (c *Change) runAfterNeededFills(mayNeedFill func(*catalog.Catalog) bool, run func() (*sql.Result, error)) (*sql.Result, error) {
	t := c.transaction
	for mayNeedFill(t.GetCatalog()) {
		index := t.CountSavepoints()
		if err := t.RunInternalCall(sql.NewSavepoint()); err != nil {
			return nil, err
		}
		result, err := run()
		if err == nil {
			return result, t.RunInternalCall(sql.NewSavepointRelease(index))
		}
		table := t.GetCatalog().FindTable(catalog.PublicSchema, catalog.FindUnfilledTable(err))
		if table == nil || !table.HasPendingWork() {
			return nil, err // ROLLBACK TO releases the savepoint
		}
		for _, call := range []sql.InternalCall{sql.NewSavepointRollback(index), sql.NewSavepointRelease(index)} {
			if err := t.RunInternalCall(call); err != nil {
				return nil, err
			}
		}
		c.usedTables[table.ID] = true
		if err := c.completeUsedTables(); err != nil {
			return nil, err
		}
	}
	return run()
}

// mayHaveHomedWrites also counts a call that has written nothing on the snapshot. The homed record may find other global rows.
func (c *Change) mayHaveHomedWrites() bool {
	return c.collectHomes() != 0 || slices.ContainsFunc(c.transaction.ListCalls(), func(call *sql.Call) bool { return call.Prepared.WritesHomed })
}

func (c *Change) collectHomes() txn.HomeSet {
	return c.transaction.GetRecorder().GetAccesses().CollectHomes() | c.assumedHomes
}

// addUsedTables adds tables, and those that a delete from them may reach.
func (c *Change) addUsedTables(tables []*catalog.Table) {
	reached := slices.Clone(tables)
	for i := 0; i < len(reached); i++ {
		c.usedTables[reached[i].ID] = true
		// After a TRUNCATE, other transactions still write the earlier relation. No order of a change feed could interleave both.
		if earlier := c.transaction.GetBaseCatalog().FindTableByIdentity(reached[i].GetIdentity()); earlier != nil {
			c.usedTables[earlier.ID] = true
		}
		for _, child := range c.transaction.GetCatalog().ListChildren(reached[i].ID) {
			if !slices.Contains(reached, child) {
				reached = append(reached, child)
			}
		}
	}
}

// addChangedGlobalTables adds the global tables that the DDL has changed or dropped, and so may have read. It reports
// whether any used table is global.
func (c *Change) addChangedGlobalTables() (usesGlobalRows bool) {
	for _, table := range c.transaction.GetBaseCatalog().ListTables() {
		if table.Kind != catalog.Global {
			continue
		}
		if next := c.transaction.GetCatalog().GetTable(table.ID); next == nil || next.Version != table.Version {
			c.usedTables[table.ID] = true
		}
		usesGlobalRows = usesGlobalRows || c.usedTables[table.ID]
	}
	return usesGlobalRows
}

// completeUsedTables does the pending work that involves a used table, or needs the state of the session.
func (c *Change) completeUsedTables() error {
	used := c.usedTables
	listInvolved := func(table *catalog.Table) []txn.RelationID {
		return append(table.ListValidatingParents(), table.ID, cmp.Or(table.CopiedFrom, table.ID))
	}
	for {
		pending := c.transaction.GetCatalog().ListPendingTables()
		index := slices.IndexFunc(pending, func(table *catalog.Table) bool {
			return slices.ContainsFunc(listInvolved(table), func(id txn.RelationID) bool { return used[id] }) ||
				slices.ContainsFunc(table.ListPendingEnvironments(), func(e *catalog.PendingEnvironment) bool {
					return e.NeedsSession || slices.ContainsFunc(e.Sequences, c.transaction.HasBufferedReset)
				})
		})
		if index < 0 {
			return nil
		}
		for _, id := range listInvolved(pending[index]) {
			used[id] = true
		}
		if err := c.completeTable(pending[index].ID); err != nil {
			return err
		}
	}
}

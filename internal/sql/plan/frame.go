package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// statementState is eval.Frame.Statement for a statement that has caches or a snapshot.
type statementState struct {
	caches []cache
	// outerStore and outerSnapshot are the Store and the StatementSnapshot that leave restores.
	outerStore, outerSnapshot kv.Store
	// outerModifications is the log that leave restores. It had modificationCount entries when the statement started.
	outerModifications *eval.ModificationLog
	modificationCount  int
}

// cache holds the result of a subquery or a common table in one of several forms.
type cache struct {
	isFilled bool
	value    value.Value
	rows     rowBuffer
	keys     keyTable
	// cursor appends to rows on demand.
	cursor *cursor
	// partitions is parallel to the numbers of keys, for a hashLookup.
	partitions []*lookupTable
	// runCount counts the runs of an adaptiveScan or the tests of a hashedList.
	runCount int
}

func getState(c *eval.Context) *statementState { return c.Statement.(*statementState) }

func getCache(c *eval.Context, index int) *cache { return &getState(c).caches[index] }

func (k *cache) stopCursor() {
	if k.cursor != nil {
		k.cursor.stop()
	}
}

func (k *cache) clear(c *eval.Context) {
	k.stopCursor()
	for _, t := range k.partitions {
		t.release(c)
	}
	k.rows.release(c)
	k.keys.release(c)
	*k = cache{}
}

// frameLayout is the storage that one execution of a statement or an expression needs.
type frameLayout struct {
	registerCount int
	cacheCount    int
	// snapshotTables is empty if there is no snapshot.
	snapshotTables   []*catalog.Table
	snapshotFlags    kv.Flags
	resolvesPersonal bool
	// writesOrLocks means that the statement itself, and not only a routine, writes or locks rows.
	writesOrLocks     bool
	needsCursorGuard  bool
	skipsModifiedRows bool
}

// getLayout is complete only after building.
func (b *compiler) getLayout() frameLayout {
	layout := frameLayout{registerCount: b.registerCount, cacheCount: b.cacheCount, resolvesPersonal: b.resolvesPersonal}
	layout.writesOrLocks = b.writes.target != nil || b.locksRows
	layout.skipsModifiedRows = b.skipsModifiedRows
	if !b.needsSnapshot {
		layout.needsCursorGuard = b.hasCursors && b.writes.target != nil && len(b.scanned) > 0
		return layout
	}
	layout.snapshotTables = slices.Concat(b.scanned, b.summary.RoutineReads.Stable)
	if b.summary.UsesPersonal {
		layout.snapshotFlags = kv.WithPersonal
	}
	return layout
}

// enter gives c the registers and the state of a new execution. It returns the Frame to pass to leave.
func (l *frameLayout) enter(c *eval.Context) (eval.Frame, error) {
	outer := c.Frame
	if l.resolvesPersonal && c.Mode != eval.ReadOnly {
		return outer, sqlerr.NewUnsupported("sorting, grouping, joining or aggregating on personal values in a write transaction")
	}
	if l.writesOrLocks {
		if err := c.CheckWritable(); err != nil {
			return outer, err
		}
	}
	c.Row, c.Statement = c.PushValues(l.registerCount), nil
	if l.cacheCount > 0 || len(l.snapshotTables) > 0 || l.skipsModifiedRows {
		state := &statementState{caches: make([]cache, l.cacheCount), outerStore: c.Store, outerSnapshot: c.StatementSnapshot}
		state.outerModifications, state.modificationCount = c.Modifications, c.Modifications.CountEntries()
		if l.skipsModifiedRows && c.Modifications == nil {
			c.Modifications = eval.NewModificationLog()
		}
		// A statement of a STABLE routine keeps the snapshot of the statement that called it.
		if len(l.snapshotTables) > 0 && c.StatementSnapshot == nil {
			c.UseSnapshot(l.selectSnapshot(c))
		} else if l.needsCursorGuard {
			c.Store = &cursorGuard{c.Store, state.caches}
		}
		c.Statement = state
	}
	return outer, nil
}

// selectSnapshot returns a new snapshot, except that all rows of a COPY share one.
func (l *frameLayout) selectSnapshot(c *eval.Context) *eval.Snapshot {
	if !c.Copy.IsRunning || c.ClusterVersion < 6 {
		return eval.NewSnapshot(l.snapshotTables, l.snapshotFlags)
	}
	if c.Copy.Snapshot == nil {
		c.Copy.Snapshot = eval.NewSnapshot(l.snapshotTables, l.snapshotFlags)
	}
	return c.Copy.Snapshot
}

func (l *frameLayout) leave(c *eval.Context, outer eval.Frame) {
	if c.Statement != nil {
		state := getState(c)
		for i := range state.caches {
			state.caches[i].clear(c)
		}
		c.Store, c.StatementSnapshot, c.Modifications = state.outerStore, state.outerSnapshot, state.outerModifications
	}
	c.PopValues(c.Row)
	c.Frame = outer
}

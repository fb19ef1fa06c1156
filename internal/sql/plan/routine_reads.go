package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// RoutineReads lists the tables that routines may read, by the state in which they see them.
type RoutineReads struct {
	// Stable tables are read as they were when the calling statement started.
	Stable []*catalog.Table
	// Volatile tables are read with the writes that the calling statement has made so far.
	Volatile []*catalog.Table
}

// Merge adds other to r.
func (r *RoutineReads) Merge(other RoutineReads) {
	r.Stable, r.Volatile = AppendTables(r.Stable, other.Stable...), AppendTables(r.Volatile, other.Volatile...)
}

// AppendTables appends each of tables that list lacks.
func AppendTables(list []*catalog.Table, tables ...*catalog.Table) []*catalog.Table {
	for _, table := range tables {
		if !slices.Contains(list, table) {
			list = append(list, table)
		}
	}
	return list
}

// writeSet is the tables that may change while a statement runs.
type writeSet struct {
	// target is nil for a SELECT or an expression.
	target *catalog.Table
	// hasAllTables means that the statement calls a routine that writes.
	hasAllTables bool
}

func (w writeSet) containsAny(tables []*catalog.Table) bool {
	return len(tables) > 0 && w.hasAllTables || slices.Contains(tables, w.target)
}

func (r *Routine) hasSideEffects() bool {
	return r.Effects.HasWrites() || r.Effects.CallsSessionFunction
}

func (b *compiler) countSideEffects(routine *Routine) {
	if routine.hasSideEffects() {
		b.sideEffectCount++
	}
}

// recordCall records what a call of routine does.
func (b *compiler) recordCall(routine *Routine) {
	b.summary.Merge(routine.Effects)
	b.summary.RoutineReads.Merge(routine.Reads)
	b.countSideEffects(routine)
	if routine.IsDeclaredVolatile {
		b.declaredVolatileCount++
	}
	if b.isVolatileCall(routine) {
		b.volatileCount++
	}
	switch tables := slices.Concat(routine.Reads.Stable, routine.Reads.Volatile); {
	case routine.Effects.HasWrites():
		b.needsSnapshot, b.writes.hasAllTables = true, true
	case len(tables) > 0:
		b.needsSnapshot, b.dependsOnWrites = b.needsSnapshot || b.writes.containsAny(tables), true
	}
}

// isVolatileCall reports whether two calls of routine with equal arguments may differ within the statement.
func (b *compiler) isVolatileCall(routine *Routine) bool {
	return routine.Effects.HasWrites() || routine.Effects.IsVolatile || b.writes.containsAny(routine.Reads.Volatile)
}

// interleavesWrites reports whether each row is written before the next is computed. The scans then read the
// statement's snapshot.
func (b *compiler) interleavesWrites() bool { return b.needsSnapshot && !b.scope.IsVersion1 }

// applyVisibility returns function, one of routine, so that it sees the writes of the calling statement unless
// routine is stable.
func applyVisibility[T any](routine *Routine, function func(*eval.Context, []value.Value) (T, error)) func(*eval.Context, []value.Value) (T, error) {
	if routine.IsStable {
		return function
	}
	return func(c *eval.Context, arguments []value.Value) (T, error) {
		callerSnapshot := c.StatementSnapshot
		c.StatementSnapshot = nil
		result, err := function(c, arguments)
		c.StatementSnapshot = callerSnapshot
		return result, err
	}
}

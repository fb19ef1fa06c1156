package plan

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// statementState is eval.Frame.Statement for a statement that has caches or a snapshot.
type statementState struct {
	caches   []cache
	snapshot *snapshot
}

// cache holds the result of a subquery or a common table in one of three forms.
type cache struct {
	isFilled bool
	value    value.Value
	rows     rowBuffer
	keys     keyTable
}

func getState(c *eval.Context) *statementState { return c.Statement.(*statementState) }

func getCache(c *eval.Context, index int) *cache { return &getState(c).caches[index] }

func (k *cache) clear(c *eval.Context) {
	k.rows.release(c)
	k.keys.release(c)
	*k = cache{}
}

// frameLayout is the storage that one execution of a statement or an expression needs.
type frameLayout struct {
	registerCount int
	cacheCount    int
	// snapshotRelations is snapshot.relations, and is empty if there is no snapshot.
	snapshotRelations []txn.RelationID
	snapshotFlags     kv.Flags
	resolvesPersonal  bool
}

// getLayout is complete only after building.
func (b *compiler) getLayout() frameLayout {
	layout := frameLayout{registerCount: b.registerCount, cacheCount: b.cacheCount, resolvesPersonal: b.resolvesPersonal}
	if !b.needsSnapshot {
		return layout
	}
	for _, definition := range b.scanned {
		layout.snapshotRelations = append(layout.snapshotRelations, definition.ID)
		for _, index := range definition.Indexes {
			layout.snapshotRelations = append(layout.snapshotRelations, index.ID)
		}
	}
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
	c.Row, c.Statement = c.PushValues(l.registerCount), nil
	if l.cacheCount > 0 || len(l.snapshotRelations) > 0 {
		state := &statementState{caches: make([]cache, l.cacheCount)}
		if len(l.snapshotRelations) > 0 {
			state.snapshot = &snapshot{Store: c.Store, relations: l.snapshotRelations, flags: l.snapshotFlags}
			c.Store = state.snapshot
		}
		c.Statement = state
	}
	return outer, nil
}

func (l *frameLayout) leave(c *eval.Context, outer eval.Frame) {
	if c.Statement != nil {
		state := getState(c)
		for i := range state.caches {
			state.caches[i].clear(c)
		}
		if state.snapshot != nil {
			c.Store = state.snapshot.Store
		}
	}
	c.PopValues(c.Row)
	c.Frame = outer
}

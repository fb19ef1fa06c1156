package plan

import (
	"iter"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// cursor is a suspended run of an operator.
type cursor struct {
	// resume runs the operator until it has produced one more row, and returns false if it has ended instead.
	resume func() (struct{}, bool)
	stop   func()
	err    error
}

func openCursor(c *eval.Context, input *operator, next consumer) *cursor {
	k := &cursor{}
	k.resume, k.stop = iter.Pull(func(yield func(struct{}) bool) {
		k.err = input.run(c, func(c *eval.Context) error {
			err := next(c)
			if err == nil && !yield(struct{}{}) {
				return errEnoughRows
			}
			return err
		})
	})
	return k
}

// buildLazyCache is buildCache for an input with side effects. It computes a row only when a reader needs it.
func buildLazyCache(input *operator, registers []int, cacheIndex int) *operator {
	return newOperator("Materialize", func(c *eval.Context, next consumer) error {
		cached := getCache(c, cacheIndex)
		if cached.cursor == nil {
			cached.rows.registers, cached.cursor = registers, openCursor(c, input, cached.rows.saveRow)
		}
		for index := 0; ; index++ {
			if index == cached.rows.rowCount {
				if index > 0 {
					cached.rows.restoreRow(c, index-1) // input may still use its last row, which another reader has replaced
				}
				_, hasRow := cached.cursor.resume()
				if !hasRow {
					return cached.cursor.err
				}
			}
			cached.rows.restoreRow(c, index)
			if err := produceRow(c, next); err != nil {
				return err
			}
		}
	}, input)
}

// cursorGuard is the kv.Store of a statement that has cursors, and finishes reading before it writes. It stops
// them at that point, because a Store forbids a write during a scan.
type cursorGuard struct {
	kv.Store
	caches []cache
}

func (g *cursorGuard) stopCursors() {
	for i := range g.caches {
		g.caches[i].stopCursor()
	}
	g.caches = nil
}

// Put implements kv.Store.
func (g *cursorGuard) Put(key txn.Key, value row.Row) error {
	g.stopCursors()
	return g.Store.Put(key, value)
}

// Add implements kv.Store.
func (g *cursorGuard) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	g.stopCursors()
	return g.Store.Add(key, deltas, decide)
}

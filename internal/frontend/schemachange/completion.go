package schemachange

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// ROLLBACK TO may undo the fill of a column that was added before the savepoint. The client may have read its values, so the
// next fill repeats them.

// completion is a call that has done the pending work of a table inside the transaction.
type completion struct {
	table txn.RelationID
	seed  int64
	// savepointCount counts the savepoints that precede the call and still exist.
	callIndex, savepointCount int
}

func (c *Change) completeTable(table txn.RelationID) error {
	t := c.transaction
	next := completion{table, rand.Int64(), len(t.ListCalls()), t.CountSavepoints()}
	if undone, exists := c.undoneCompletions[table]; exists {
		next.seed = undone.seed
		t.ReuseDraws(undone.callIndex)
	}
	if err := t.RunInternalCall(sql.NewTableCompletion(table, next.seed)); err != nil {
		return err
	}
	delete(c.undoneCompletions, table)
	c.completions = append(c.completions, next)
	return nil
}

// noteSavepointChange follows SAVEPOINT, RELEASE and ROLLBACK TO.
func (c *Change) noteSavepointChange(isRollback bool) {
	count := c.transaction.CountSavepoints()
	for index, earlier := range slices.Backward(c.completions) {
		if earlier.savepointCount < count {
			break
		}
		if c.completions[index].savepointCount = count; isRollback {
			c.undoneCompletions[earlier.table] = earlier
		}
	}
	maps.DeleteFunc(c.undoneCompletions, func(id txn.RelationID, _ completion) bool {
		table := c.transaction.GetCatalog().GetTable(id)
		return table == nil || !table.HasPendingWork()
	})
}

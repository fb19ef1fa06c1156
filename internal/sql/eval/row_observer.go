package eval

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// RowObserver follows the writes of one statement, and may add its own.
type RowObserver interface {
	// ObserveInsertion precedes the write of a row at key, which has none.
	ObserveInsertion(t *catalog.Table, key txn.Key) error
	// ObserveDetachment precedes the deletion of old, which has an owner link, or a change of its key or owner.
	ObserveDetachment(t *catalog.Table, old workspace.Write) error
	// ObserveChange precedes the replacement of old by next. Either is zero if there is no such row.
	ObserveChange(t *catalog.Table, old, next workspace.Write) error
	// ObserveRemoval precedes the removal of old from its key.
	ObserveRemoval(t *catalog.Table, old workspace.Write) error
	FinishStatement() error
}

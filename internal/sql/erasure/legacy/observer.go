package legacy

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// statementObserver records the row changes of one table.Writer of program version 3.
type statementObserver struct {
	ctx *eval.Context
	// releases is nil until the statement adds to a batch of KeyReleaseRelation.
	releases *releaseBatches
	// hasNoBackups means that recordKeyRelease has found catalog.BackupRelation empty.
	hasNoBackups bool
}

// NewRowObserver implements eval.Context.NewRowObserver.
func NewRowObserver(ctx *eval.Context) eval.RowObserver { return &statementObserver{ctx: ctx} }

// ObserveInsertion implements eval.RowObserver.
func (w *statementObserver) ObserveInsertion(t *catalog.Table, key txn.Key) error {
	if err := w.cancelKeyRelease(t, key); err != nil {
		return err
	}
	return markKeyReused(w.ctx, t, key)
}

// ObserveDetachment implements eval.RowObserver.
func (w *statementObserver) ObserveDetachment(t *catalog.Table, old workspace.Write) error {
	return recordFormerOwner(w.ctx, t, old)
}

// ObserveChange implements eval.RowObserver.
func (w *statementObserver) ObserveChange(t *catalog.Table, old, next workspace.Write) error {
	return recordMovedValues(w.ctx, t, old, next)
}

// ObserveRemoval implements eval.RowObserver.
func (w *statementObserver) ObserveRemoval(t *catalog.Table, old workspace.Write) error {
	if err := w.recordKeyRelease(t, old); err != nil {
		return err
	}
	return w.recordOwnerlessDeletion(t, old)
}

// FinishStatement implements eval.RowObserver.
func (w *statementObserver) FinishStatement() error { return w.flushKeyReleases() }

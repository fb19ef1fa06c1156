package gateway

import (
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// clientSession adds to a session what spans the attempts of a client's call: waiting for a schema
// change, and the state of functions such as nextval and pg_advisory_lock.
type clientSession struct{ *session }

// Describe implements Session.
func (c clientSession) Describe(statement *Statement) error {
	c.startCall()
	err := c.describeStatement(statement)
	for deadline := c.deadline; catalog.IsLockedError(err); err = c.describeStatement(statement) {
		if c.deadline = deadline; c.interactive != nil && c.interactive.source != nil {
			err = c.reopenAfterStage(c.interactive)
		} else {
			err = c.gateway.schemaChanges.AwaitStageEnd(schemaSession(c))
		}
		if err != nil {
			break
		}
	}
	if t := c.interactive; t != nil && err != nil {
		c.hasFailed = true
		return c.expectCatalogError(t, statement, t.convertOutdatedError(err))
	}
	return err
}

// Execute implements Session.
func (c clientSession) Execute(calls []Call) ([]*sql.Result, error) {
	if c.effects != nil {
		if err := c.effects.locks.CheckLease(); err != nil {
			return nil, err
		}
	}
	results, err := c.session.Execute(calls)
	if c.interactive == nil {
		if err != nil {
			results, err = c.retryForSchemaChange(calls, results, err)
		}
		c.writer.finishCopy(err)
	}
	c.mayReclassify = c.mayReclassify || sql.IsDuplicateTransaction(err) && hasDefinition(calls)
	failure := c.functions.finalizeEffects(c.confirmReclassification(err))
	if err == nil && failure != nil {
		results = nil
	}
	c.releaseLocks()
	c.hasFailed = failure != nil
	return results, failure
}

// Commit implements Session.
func (c clientSession) Commit() error {
	defer c.releaseLocks()
	c.startCall()
	err := c.writer.checkResentValues()
	if err == nil {
		err = c.commitInteractive()
	} else {
		c.session.Rollback()
	}
	c.writer.finishCopy(err)
	return c.functions.finalizeEffects(c.confirmReclassification(err))
}

// Rollback implements Session.
func (c clientSession) Rollback() {
	t := c.interactive
	c.session.Rollback()
	c.writer.finishCopy(nil)
	// Without a savepoint, a rollback follows a failed call at once, and delays its error.
	if t == nil || t.sql.HasSavepoint() || !c.hasFailed {
		c.startCall()
	}
	if c.releaseLocks(); t == nil && c.effects != nil {
		c.effects.locks.AwaitReleases()
	}
}

// Discard implements Session.
func (c clientSession) Discard() {
	if c.effects != nil {
		c.startCall()
		c.effects.locks.ReleaseAllLocks()
		c.effects, c.leasedLocks = nil, nil
	}
}

// DiscardSequences implements Session.
func (c clientSession) DiscardSequences() {
	var pendingTables []*catalog.Table
	if t := c.interactive; t != nil && t.sql.GetCatalog() != nil {
		pendingTables = t.sql.GetCatalog().ListPendingTables()
	}
	c.getEffects().sequences.DiscardValues(pendingTables)
}

// Close implements Session.
func (c clientSession) Close() {
	c.Discard()
	c.rowLocks.releaseLocks(c.token)
	c.session.Close()
}

// releaseLocks releases the locks that have ended with the call or with its transaction.
func (c clientSession) releaseLocks() {
	if c.interactive == nil {
		c.rowLocks.releaseLocks(c.token)
	}
	if c.effects != nil && c.interactive != nil {
		c.effects.locks.ReleaseUnusedLocks()
	} else if c.effects != nil {
		c.effects.locks.ReleaseTransactionLocks()
	}
}

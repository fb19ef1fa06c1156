package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/sql"
)

// The rows of a staged schema change commit before its publication. Nothing acknowledges the change between the two.

// loadRetainedEra returns the state of era number, or of the oldest era if the node has dropped that one.
func (c *requestContext) loadRetainedEra(number txn.Era) (*eraState, error) {
	for {
		era, err := c.loadEra(number)
		oldest := c.gateway.Executor.GetOldestEra()
		if err == nil || number >= oldest {
			return era, err
		}
		number = oldest
	}
}

// awaitClaimPublication returns once the DDL of the transaction that wrote claim has taken effect, or returns 40003.
func (s *session) awaitClaimPublication(claim shard.KeyVersion) error {
	g := s.gateway
	era, err := s.loadRetainedEra(claim.Position.Era)
	if err != nil {
		return err
	}
	if !era.catalog.MayStageTransaction(g.region, sql.DecodeClaimStartTime(claim.Row)) {
		s.observe(era.getCatalogPosition()) // the publication, if the era of claim has been dropped
		return nil
	}
	var publishedAt txn.Position
	hasEnded := func() (isPublished bool) {
		publishedAt, isPublished = schemaSession{s}.FindStageEnd(era.catalog.Stage.ID, era.number)
		return isPublished
	}
	waiter := s.startNestedCall(internalTimeout)
	if waiter.poll(hasEnded, func(time.Duration) error { return s.checkDeadline() }) != nil || waiter.awaitOwnFrontier(publishedAt) != nil {
		return g.schemaChanges.NewUnpublishedError(claim.Position)
	}
	s.observe(publishedAt)
	return nil
}

// findEffectivePosition returns the position from which all effects of the transaction of ticket, which has committed
// at position, are visible. It returns false if that is not known yet.
func (s *session) findEffectivePosition(ticket *txnstatus.Ticket, position txn.Position) (txn.Position, bool) {
	if !ticket.IsStaged {
		return position, true
	}
	era, err := s.loadRetainedEra(position.Era)
	if err != nil {
		return position, false
	}
	// Staging is the last change of a catalog with a stage. One in an era after position belongs to a later transaction.
	if stage := era.catalog.Stage; stage != nil && era.getCatalogPosition().Era <= position.Era {
		return schemaSession{s}.FindStageEnd(stage.ID, era.number)
	}
	return txn.MaxPosition(position, era.getCatalogPosition()), true
}

// awaitEffectivePosition returns a position that covers the result of findEffectivePosition, once that is known or the node has stopped.
func (g *Gateway) awaitEffectivePosition(ticket *txnstatus.Ticket, position txn.Position) txn.Position {
	for s := newSession(g, &Settings{StatementTimeout: internalTimeout}); ; {
		s.startCall()
		if effective, isKnown := s.findEffectivePosition(ticket, position); isKnown || s.sleep(outcomePollInterval) != nil {
			return txn.MaxPosition(position, effective)
		}
	}
}

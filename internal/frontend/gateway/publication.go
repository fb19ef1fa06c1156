package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/sql"
)

// The rows of a staged schema change commit before its publication. Nothing acknowledges the change between the two.

// awaitClaimPublication returns once the DDL of the transaction that wrote claim has taken effect, or returns 40003.
func (s *session) awaitClaimPublication(claim shard.KeyVersion) error {
	g := s.gateway
	era, err := s.loadEra(max(g.Executor.GetHomeEra(), claim.Position.Era))
	if err != nil || !era.catalog.MayStageTransaction(g.region, sql.DecodeClaimStartTime(claim.Row)) {
		return err
	}
	var publishedAt txn.Position
	hasEnded := func() (isPublished bool) {
		publishedAt, isPublished = schemaSession{s}.FindStageEnd(era.catalog.Stage.ID, era.number)
		return isPublished
	}
	waiter := s.newNestedSession(internalTimeout)
	waiter.startCall()
	s.releaseSlot()
	if waiter.poll(hasEnded, func(time.Duration) error { return s.checkDeadline() }) != nil || waiter.awaitOwnFrontier(publishedAt) != nil {
		return g.schemaChanges.NewUnpublishedError(claim.Position)
	}
	s.observe(publishedAt)
	return nil
}

// findEffectivePosition returns the position from which all effects of the transaction of ticket, which has committed
// at position, are visible. It returns false if that is not known yet.
func (s *session) findEffectivePosition(ticket *txnstatus.Ticket, position txn.Position) (txn.Position, bool) {
	g, world := s.gateway, s.gateway.Topology.GetWorld()
	if !ticket.Homes.Contains(world) {
		return position, true
	}
	era, err := s.loadEra(max(g.Executor.GetHomeEra(), position.Era))
	if err != nil || era.catalog.Stage == nil || !era.catalog.Stage.HasHomedRecord {
		return position, err == nil
	}
	stage := era.catalog.Stage
	decisions, err := s.newNestedSession(statusRoundTimeout).readSystemRows(txn.NewPrefixSpan(sql.BuildDecisionKey(stage, world)), position)
	if len(decisions) == 0 || decisions[0].Position != position {
		return position, err == nil
	}
	return schemaSession{s}.FindStageEnd(stage.ID, era.number)
}

// awaitEffectivePosition returns a position that covers the result of findEffectivePosition, once that is known or the node has stopped.
func (g *Gateway) awaitEffectivePosition(ticket *txnstatus.Ticket, position txn.Position) txn.Position {
	for s := newSession(g, &Settings{StatementTimeout: internalTimeout}); ; {
		s.startCall()
		if effective, isKnown := s.findEffectivePosition(ticket, position); isKnown || s.sleep(outcomePollInterval) != nil {
			// A publication may have preceded the first poll.
			return txn.MaxPosition(txn.MaxPosition(position, effective), txn.Position{Era: g.Executor.GetHomeEra()})
		}
	}
}

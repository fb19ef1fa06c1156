package gateway

import (
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A region classifies arguments by the catalog of its own era. So DDL that makes the name of a shared column or parameter
// personal needs every region that may still use the old definition, and is acknowledged only once none does.

// listOutdatedRegions returns the other regions that may still use a catalog, up to that of era, in which any of inputs is shared.
func (g *Gateway) listOutdatedRegions(era *eraState, inputs catalog.InputSet) txn.HomeSet {
	for number := era.number; len(inputs) > 0; number = era.getCatalogPosition().Era - 1 {
		var regions txn.HomeSet
		for region := range g.Topology.GetRegions().Without(g.region).All() {
			if g.getFrontier(region).Era <= number {
				regions = regions.With(region)
			}
		}
		if regions == 0 {
			break
		}
		var err error
		if era, err = g.loadDeliveredEra(number); err != nil || era.catalog.HasSharedInput(inputs) {
			return regions
		} else if era.getCatalogPosition().Era == 0 {
			break
		}
	}
	return 0
}

// prepareReclassification precedes the commit of t, which started with the catalog of era. DDL on an object vouches for all
// its personal inputs, since it may repeat a change that is not acknowledged yet.
func (s *session) prepareReclassification(era *eraState, t *transaction) error {
	if !hasDefinition(t.calls) {
		return nil
	}
	names := map[string]bool{}
	for _, call := range t.calls {
		if parsed := call.Statement.Parsed; parsed.Kind == parser.DDL {
			parser.CollectNames(parsed.Node, names)
		}
	}
	inputs := t.getCatalog(era).ListInputs(true)
	for input := range era.catalog.ListInputs(true) {
		if !names[input.GetObjectName()] {
			delete(inputs, input)
		}
	}
	regions := s.gateway.listOutdatedRegions(era, inputs)
	if regions == 0 {
		return nil
	}
	s.mayReclassify = true
	return s.awaitHomes(regions)
}

// awaitClassification returns once no region takes an input to be shared that is personal at position.
func (c *requestContext) awaitClassification(position txn.Position) error {
	g := c.gateway
	era, err := c.loadEra(position.Era)
	if err != nil {
		return err
	}
	for region := range g.listOutdatedRegions(era, era.catalog.ListInputs(true)).All() {
		hasEntered := func() bool { return g.getFrontier(region).Era >= era.getCatalogPosition().Era }
		if err := c.poll(hasEntered, func(time.Duration) error { return g.checkReachable(region) }); err != nil {
			return err
		}
	}
	return nil
}

// confirmReclassification returns failure, the error of the call in progress, or 40003 if that would acknowledge DDL too early.
func (s *session) confirmReclassification(failure error) error {
	mayReclassify := s.mayReclassify
	s.mayReclassify = false
	if !mayReclassify {
		return failure
	}
	if (failure == nil || sql.ConfirmsEarlierCommit(failure)) && s.awaitClassification(s.token) != nil {
		outcome := shard.Outcome{ID: txn.ID{Origin: s.gateway.Self}, Position: s.token}
		failure = newLostResultsError(outcome, "the transaction committed, but a region does not yet know which values it has made personal")
	}
	if ticket := findTicket(failure); ticket != nil {
		ticket.MayReclassify = true
		return ticket.NewError(sqlerr.Convert(failure).Message)
	}
	return failure
}

// confirmClaimClassification is confirmReclassification for failure, the result of a use of claim. The resend may not have
// reached its DDL, so only the claim tells whether the original may have had any.
func (s *session) confirmClaimClassification(claim sql.IdempotencyClaim, failure error) error {
	if !sql.ConfirmsEarlierCommit(failure) {
		return failure
	}
	g := s.gateway
	era, err := s.loadEra(max(g.Executor.GetHomeEra(), s.token.Era))
	if err != nil || g.listOutdatedRegions(era, era.catalog.ListInputs(true)) == 0 {
		return cmp.Or(err, failure)
	}
	claims, err := s.startNestedCall(internalTimeout).reader.readSystemRows(txn.NewPrefixSpan(claim.BuildKey(g.region)), s.token)
	if err != nil {
		return err
	}
	// A global transaction has at most a reservation there, which has no start time.
	if len(claims) > 0 && sql.DecodeClaimStartTime(claims[0].Row) != 0 {
		original, err := s.loadRetainedEra(claims[0].Position.Era)
		if err != nil || !original.catalog.MayStageTransaction(g.region, sql.DecodeClaimStartTime(claims[0].Row)) {
			return cmp.Or(err, failure)
		}
	}
	s.observe(era.getCatalogPosition())
	s.mayReclassify = true
	return s.confirmReclassification(failure)
}

// isClassificationPending reports whether the era of position began with DDL that confirmReclassification would not acknowledge.
// With ticket.MayReclassify the DDL may be in an earlier era. Every region has passed an era that has been dropped.
func (g *Gateway) isClassificationPending(ticket *txnstatus.Ticket, position txn.Position) bool {
	era, err := g.loadDeliveredEra(position.Era)
	return err == nil && (ticket.MayReclassify || era.getCatalogPosition().Era == position.Era) &&
		g.listOutdatedRegions(era, era.catalog.ListInputs(true)) != 0
}

package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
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

// prepareReclassification precedes the commit of a transaction that replaces the catalog of era by next.
func (s *session) prepareReclassification(era *eraState, next *catalog.Catalog) error {
	if next.Version == era.catalog.Version {
		return nil
	}
	inputs := next.ListInputs(true)
	for name := range era.catalog.ListInputs(true) {
		delete(inputs, name)
	}
	regions := s.gateway.listOutdatedRegions(era, inputs)
	if regions == 0 {
		return nil
	}
	s.mayReclassify = true
	return s.awaitHomes(regions)
}

// awaitClassification returns once no region takes an input to be shared that is personal at position.
func (s *session) awaitClassification(position txn.Position) error {
	g := s.gateway
	era, err := s.loadEra(position.Era)
	if err != nil {
		return err
	}
	for region := range g.listOutdatedRegions(era, era.catalog.ListInputs(true)).All() {
		hasEntered := func() bool { return g.getFrontier(region).Era >= era.getCatalogPosition().Era }
		if err := s.poll(hasEntered, func(time.Duration) error { return g.checkReachable(region) }); err != nil {
			return err
		}
	}
	return nil
}

// confirmReclassification returns failure, the error of the call in progress, or 40003 if that would acknowledge DDL too early.
func (s *session) confirmReclassification(failure error) error {
	mayReclassify := s.mayReclassify
	s.mayReclassify = false
	if mayReclassify && (failure == nil || sql.IsDuplicateTransaction(failure)) && s.awaitClassification(s.token) != nil {
		outcome := shard.Outcome{ID: txn.ID{Origin: s.gateway.Self}, Position: s.token}
		return newLostResultsError(outcome, "the transaction committed, but a region does not yet know which values it has made personal")
	}
	return failure
}

// isClassificationPending reports whether the era of position began with DDL that confirmReclassification would not acknowledge.
func (g *Gateway) isClassificationPending(position txn.Position) bool {
	era, err := g.loadDeliveredEra(position.Era)
	return err == nil && era.getCatalogPosition().Era == position.Era && g.listOutdatedRegions(era, era.catalog.ListInputs(true)) != 0
}

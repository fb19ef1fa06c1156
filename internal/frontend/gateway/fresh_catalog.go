package gateway

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// LoadFreshCatalog returns a catalog with all DDL that this region has acknowledged. A region without a
// quorum acknowledges nothing, so then it is this node's newest one, and stale reads stay available.
func (g *Gateway) LoadFreshCatalog() (*catalog.Catalog, error) {
	s := newSession(g, &Settings{StatementTimeout: internalTimeout})
	s.startCall()
	s.observeAcknowledgedEra()
	era, err := s.loadCurrentEra()
	if err != nil {
		return nil, err
	}
	return era.catalog, nil
}

// observeAcknowledgedEra raises the token to the era of the region's read index, if there is one.
func (s *session) observeAcknowledgedEra() {
	if index, err := s.fetchReadIndex(txn.NewHomeSet(s.gateway.region)); err == nil {
		s.observe(txn.Position{Era: index[s.gateway.region].Era})
	}
}

// isRefusalOutdated reports whether failure, from a dry run in era, may be due to a privilege that
// another gateway of this region has just granted. The next dry run then uses the newer era.
func (s *session) isRefusalOutdated(failure error, era *eraState) bool {
	if failure == nil || s.settings.ReadMode != ReadFresh || !sqlerr.HasCode(failure, sqlerr.InsufficientPrivilege) {
		return false
	}
	s.observeAcknowledgedEra()
	return s.token.Era > era.number
}

package gateway

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// LoadFreshCatalog returns a catalog with all DDL that this region has acknowledged. A region without a
// quorum acknowledges nothing, so then it is this node's newest one, and stale reads stay available.
func (g *Gateway) LoadFreshCatalog() (*catalog.Catalog, error) {
	s := newSession(g, &Settings{StatementTimeout: internalTimeout})
	s.startCall()
	_ = s.confirmEra()
	era, err := s.loadCurrentEra()
	if err != nil {
		return nil, err
	}
	return era.catalog, nil
}

// confirmEra raises s.minimumEra to the era of all DDL and global writes that any gateway of the region had acknowledged
// when the call in progress began. This node may lag behind them by any amount.
func (s *session) confirmEra() (err error) {
	if !s.isEraConfirmed {
		_, err = s.reader.fetchReadIndex(txn.NewHomeSet(s.gateway.region))
	}
	return err
}

// noteConfirmedSeal takes a seal of the region's own home that covers all that it had acknowledged when the call in progress began.
func (r *snapshotReader) noteConfirmedSeal(seal txn.Seal) {
	r.minimumEra, r.isEraConfirmed, r.confirmedSeal = max(r.minimumEra, seal.Era), true, seal
}

// loadWriteEra returns the era for a dry run. In every read mode a client's arguments must be classified by
// acknowledged definitions: replay would abort the record, but only after other regions have its shared arguments.
func (s *session) loadWriteEra(isGlobal bool) (*eraState, error) {
	if s.isClient && !s.isEraProvisional || isGlobal {
		if err := s.confirmEra(); err != nil {
			return nil, err
		}
	}
	number := max(s.gateway.Executor.GetHomeEra(), s.token.Era, s.minimumEra)
	if s.isEraProvisional && number != s.provisionalEra {
		// The statement may have side effects in that era.
		return nil, errRestart
	}
	if isGlobal {
		// A global record follows every era that has been opened, started or not.
		number = max(number, s.gateway.getNewestEra())
	}
	return s.loadEra(number)
}

// checkClassification returns errRestart if a call of t, which was bound in era, may have other personal arguments in the
// newest era. That may start before the record is sequenced, and another region may already have acknowledged it.
func (w *writeCoordinator) checkClassification(t *transaction, era *eraState) error {
	number := w.gateway.getNewestEra()
	if !w.isClient || t.isGlobal || t.isStaged || number <= era.number {
		return nil
	}
	newest, err := w.loadEra(number)
	if err != nil {
		return err
	}
	for i, bound := range t.bound {
		if bound.Prepared.IsCurrent(newest.catalog) {
			continue
		}
		if prepared, err := w.compile(newest.catalog, t.calls[i].Statement); err != nil || prepared.UsesPersonal {
			w.minimumEra = number
			return errRestart
		}
	}
	return nil
}

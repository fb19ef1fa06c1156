package gateway

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/sql"
)

// A dry run and the confirmation of its rows stay within the region, so they may run in an era that is not confirmed yet. The confirmation must
// end before a submission, a reply or a side effect.

// eraPolicy says for which statements prepareCurrent confirms the era.
type eraPolicy uint8

const (
	// confirmForWrites omits reads, since their snapshots cover their definitions.
	confirmForWrites eraPolicy = iota
	confirmForAll
	// overlapDryRun is confirmForWrites, but may leave the wait to finishEraConfirmation.
	overlapDryRun
)

// tryStartEraConfirmation requests the read index without waiting for it, if the dry run of prepared has no side effect.
func (s *session) tryStartEraConfirmation(prepared *sql.Prepared, era txn.Era) bool {
	g := s.gateway
	if s.isEraConfirmed || !s.isClient || s.settings.IsReadOnly ||
		!prepared.WritesHomed || prepared.WritesGlobal || prepared.Erases || prepared.CallsSessionFunction() {
		return false
	}
	s.arrivalMark, s.provisionalEra, s.isEraProvisional = cmp.Or(s.arrivalMark, g.Reads.TakeMark()), era, true
	g.Reads.RequestIndexSince(g.ReadClock(), s.arrivalMark, txn.NewHomeSet(g.region), func(readclient.ReadIndex) {})
	return true
}

// finishEraConfirmation returns errChangedCatalog if the region had acknowledged a later era than that of tryStartEraConfirmation.
func (s *session) finishEraConfirmation() error {
	if !s.isEraProvisional {
		return nil
	}
	s.isEraProvisional = false
	if err := s.confirmEra(); err != nil || s.minimumEra <= s.provisionalEra {
		return err
	}
	return errChangedCatalog
}

func (g *Gateway) isZoneSharded() bool {
	return len(g.Topology.ListZoneNodes(g.region, g.Topology.GetLocation(g.Self).Zone)) > 1
}

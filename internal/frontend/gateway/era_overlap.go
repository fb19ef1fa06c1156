package gateway

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A dry run and the confirmation of its rows stay within the region, so they may run in an era that is not confirmed yet. The confirmation must
// end before a reply or a side effect, and before a log takes the record. For a record of the region's own home the leader makes
// it (journal/write-exchanges.md), and for any other a read index.

// eraPolicy says for which statements prepareCurrent confirms the era.
type eraPolicy uint8

const (
	// confirmForWrites omits reads, since their snapshots cover their definitions.
	confirmForWrites eraPolicy = iota
	confirmForAll
	// overlapDryRun is confirmForWrites, but may leave the wait to finishEraConfirmation.
	overlapDryRun
)

func needsConfirmedEra(prepared *sql.Prepared) bool {
	return prepared.WritesGlobal || prepared.Erases || prepared.TakesAdvisoryLock || prepared.CallsSessionFunction()
}

// tryAdoptEraOfPipeline is tryAdoptProvisionalEra for calls that all have plans for the current era.
func (s *session) tryAdoptEraOfPipeline(calls []Call) bool {
	era := s.gateway.findEra(s.getCurrentEraNumber())
	if era == nil {
		return false
	}
	var write *sql.Prepared
	for _, call := range calls {
		prepared := call.Statement.Prepared
		if prepared == nil || call.Statement.Parsed.Kind == parser.DDL || !prepared.IsCurrent(era.catalog) || needsConfirmedEra(prepared) {
			return false
		} else if prepared.WritesHomed {
			write = prepared
		}
	}
	return write != nil && s.tryAdoptProvisionalEra(write, era.number)
}

// tryAdoptProvisionalEra postpones the confirmation of era, if the dry run of prepared has no side effect.
func (s *session) tryAdoptProvisionalEra(prepared *sql.Prepared, era txn.Era) bool {
	g := s.gateway
	if s.isEraConfirmed || !s.isClient || s.settings.IsReadOnly || !prepared.WritesHomed || needsConfirmedEra(prepared) {
		return false
	}
	s.arrivalMark, s.provisionalEra, s.isEraProvisional = cmp.Or(s.arrivalMark, g.Reads.TakeMark()), era, true
	if isSwitchedOn(switchEraByIndex) {
		s.startEraConfirmation()
	}
	return true
}

// startEraConfirmation requests the read index for finishEraConfirmation without waiting for it.
func (s *session) startEraConfirmation() {
	if g := s.gateway; s.isEraProvisional {
		g.Reads.RequestIndexSince(g.ReadClock(), s.arrivalMark, txn.NewHomeSet(g.region), func(readclient.ReadIndex) {})
	}
}

// assignEraConfirmation leaves a provisional era to the leader that gets the record of attempt, or else to a read index.
func (s *session) assignEraConfirmation(attempt *writeAttempt) {
	if s.isEraProvisional && !isSwitchedOn(switchEraByIndex) && attempt.homes == txn.NewHomeSet(s.gateway.region) {
		attempt.request.BoundEra = s.provisionalEra
	} else {
		s.startEraConfirmation()
	}
}

// adoptSequencedEra follows the outcome of a record with a BoundEra. Its batch was sealed after the call in progress had begun,
// so its position is as good as a read index.
func (s *session) adoptSequencedEra(position txn.Position) {
	s.isEraProvisional = false
	s.reader.noteConfirmedSeal(position.GetSeal())
}

// finishEraConfirmation returns errChangedCatalog if the region had acknowledged a later era than that of tryAdoptProvisionalEra.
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

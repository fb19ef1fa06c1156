package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql"
)

// extendEra is for calls that were described with columns that era lacks. ADD COLUMN writes no row, so the rows of era
// can be read by the current definitions. It returns era with those, and sets p.plans, or returns nil if other DDL matters.
func (s *session) extendEra(era *eraState, p *snapshot, calls []Call) *eraState {
	current, err := s.loadCurrentEra()
	if err != nil || s.preparePlans(current, p, calls) != nil {
		return nil
	}
	for earlier := current; ; {
		if slices.ContainsFunc(p.plans, func(plan *sql.Prepared) bool { return !plan.CanReadRowsOf(earlier.catalog) }) {
			return nil
		}
		changedAt := earlier.getCatalogPosition().Era
		if changedAt <= era.number {
			return &eraState{number: era.number, global: era.global, catalog: current.catalog}
		}
		if earlier, err = s.gateway.loadDeliveredEra(changedAt - 1); err != nil {
			return nil
		}
	}
}

package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
)

// lookaheadRunCounts is how many consecutive runs the retry after each stale guess covers.
var lookaheadRunCounts = [...]int{4, 16, 32}

// maxLookaheadKeyCount ends a lookahead early.
const maxLookaheadKeyCount = 4096

// lookAhead returns the accesses of runCount runs of t, each on the writes of the ones before. A consumer of a queue
// needs the keys of a later run if concurrent consumers are sequenced before it, and no range holds just those.
// It returns nil if the later runs touch nothing new, or another home than latest does. It has no effect on t.
func (s *session) lookAhead(t *transaction, latest *workspace.Accesses, runCount int) *workspace.Accesses {
	if t.isInteractive || t.isStaged || 2*latest.CountKeys() > maxLookaheadKeyCount ||
		slices.ContainsFunc(t.bound, func(call *sql.Call) bool { return call == nil || call.Prepared.UsesPersonal }) {
		return nil
	}
	g := s.gateway
	era, err := s.loadEra(max(g.Executor.GetHomeEra(), s.token.Era))
	if err != nil {
		return nil
	}
	trial := t.sql.NewTrial()
	recorder := workspace.NewRecorder(&source{session: s, era: era, guesses: &guessedRows{mayAssumeAbsence: true}}, g.region, t.referenceOwner)
	recorder.Memory = &s.callMemory
	accesses, growingRunCount := recorder.GetAccesses(), 0
	for ; growingRunCount < runCount && accesses.CountKeys() < maxLookaheadKeyCount; growingRunCount++ {
		keyCount := accesses.CountKeys()
		trial.Restart()
		for i, bound := range t.bound {
			if !bound.Prepared.IsCurrent(era.catalog) {
				return nil
			}
			if call, err := trial.Bind(bound.Prepared, t.calls[i].Arguments); err == nil {
				// What a call has touched before an error is as good a guess as any.
				_, _ = trial.Run(era.catalog, recorder, call, sql.Reconnaissance)
			}
		}
		if accesses.CountKeys() == keyCount {
			break
		}
	}
	if growingRunCount < 2 || accesses.CollectHomes()&^latest.CollectHomes() != 0 {
		return nil
	}
	return accesses
}

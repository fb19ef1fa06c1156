package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
)

type lookaheadLimits struct{ runCount, keyCount int }

// lookAhead extends declared by the accesses of several runs of t, each on the writes of the ones before. A consumer of a queue
// needs the keys of a later run if concurrent consumers are sequenced before it, and no range holds just those.
// It returns their number, or 0 if the later runs touch nothing new, or another home than latest does. It has no effect on t.
func (s *session) lookAhead(t *transaction, latest, declared *workspace.Accesses, limits lookaheadLimits) int {
	if t.isInteractive || t.isStaged || 2*latest.CountKeys() > limits.keyCount ||
		slices.ContainsFunc(t.bound, func(call *sql.Call) bool { return call == nil || call.Prepared.UsesPersonal }) {
		return 0
	}
	g := s.gateway
	era, err := s.loadEra(max(g.Executor.GetHomeEra(), s.token.Era))
	if err != nil {
		return 0
	}
	trial := t.sql.NewTrial()
	recorder := workspace.NewRecorder(&source{session: s, era: era, guesses: &guessedRows{mayAssumeAbsence: true}}, g.region, t.referenceOwner)
	recorder.Memory = &s.callMemory
	accesses, growingRunCount := recorder.GetAccesses(), 0
	for ; growingRunCount < limits.runCount && accesses.CountKeys() < limits.keyCount; growingRunCount++ {
		keyCount := accesses.CountKeys()
		trial.Restart()
		for i, bound := range t.bound {
			if !bound.Prepared.IsCurrent(era.catalog) {
				return 0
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
		return 0
	}
	declared.Unite(accesses)
	return growingRunCount
}

package workspace

import (
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Every zone must read a row to add to it, and a row that nothing has written lately is probably not in memory. Nor is it likely to
// get a concurrent add. So a write set assigns the sum to such a row, with an Undo, and depends on the exact row instead of a slack.

const (
	// defaultColdRowAge is about how long a written row stays in memory at least. At any rate of adds to a row, at most 0.4% of them
	// then meet another for each 100 ms between their read and their position.
	defaultColdRowAge = 10 * time.Second
	// maxColdRowBytes bounds such a row. Sending more to every region costs more than reading it.
	maxColdRowBytes = 256
)

// coldAdd is a bounded add that a write set has as an assignment.
type coldAdd struct {
	key    txn.Key
	deltas []row.Delta
}

// assignColdAdds replaces the effects of the bounded adds to cold rows by assignments, and returns those adds in key order.
func (s *speculativeStore) assignColdAdds(o *Observations) (adds []coldAdd) {
	if clusterversion.GetActive() < undoVersion {
		return nil
	}
	effects, minAge := s.GetEffects(), cmp.Or(o.ColdRowAge, defaultColdRowAge)
	for i := range effects {
		key, input, use := s.declared.record.Footprint.Keys[i].Key, s.inputs.Keys[i], &s.uses[i]
		if len(effects[i].Deltas) == 0 || input.Row == nil || input.High != nil || len(input.Row) > maxColdRowBytes ||
			use.version == (txn.Position{}) || o.frontiers.getFrontier(key.GetHome()).Time.Sub(use.version.Time) < minAge {
			continue
		}
		sum, _ := input.Row.ApplyDeltas(effects[i].Deltas) // the execution has checked for overflow
		adds = append(adds, coldAdd{key, effects[i].Deltas})
		effects[i], use.isColdAdd = Effect{IsWritten: true, Row: sum}, true
	}
	return adds
}

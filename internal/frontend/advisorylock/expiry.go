package advisorylock

import (
	"maps"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql"
)

// ExpiryWatcher finds the holds that have not been renewed for lockLifetime. It measures that from its own first sight of a
// renewal, which follows the start of the holder's lockValidity, so it compares no clocks of different machines. The zero
// value has seen nothing.
type ExpiryWatcher struct {
	sightings   map[sql.LockHolder]sighting
	sweepNumber int
}

type sighting struct {
	firstTime       Instant
	lastSweepNumber int
}

// ObserveLock takes the row of a lock and an Instant from after it was read. It returns its expired holds.
func (w *ExpiryWatcher) ObserveLock(stored row.Row, now Instant) (expired []sql.LockHolder) {
	if w.sightings == nil {
		w.sightings = map[sql.LockHolder]sighting{}
	}
	for _, holder := range sql.DecodeLockHolders(stored) {
		firstTime := now
		if earlier, isSeen := w.sightings[holder]; isSeen {
			// A step of the median into the past delays the expiry by at most lockLifetime.
			firstTime = Instant{earlier.firstTime.Monotonic, min(earlier.firstTime.Median, now.Median)}
		}
		w.sightings[holder] = sighting{firstTime, w.sweepNumber}
		if age, _ := now.measureSince(firstTime); age >= lockLifetime {
			expired = append(expired, holder)
		}
	}
	return expired
}

// FinishSweep forgets the holds that have not been observed since its last call.
func (w *ExpiryWatcher) FinishSweep() {
	maps.DeleteFunc(w.sightings, func(_ sql.LockHolder, s sighting) bool { return s.lastSweepNumber != w.sweepNumber })
	w.sweepNumber++
}

package backup

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

const (
	// outcomeTimeout is how long after the commit deadline of a tentative entry its gateway may still record the outcome.
	outcomeTimeout = 15 * time.Second
	// maxOutcomeWait bounds awaitOutcomes if the clock of the ledger's writer is ahead.
	maxOutcomeWait      = 40 * time.Second
	outcomePollInterval = 100 * time.Millisecond
)

// awaitOutcomes appends to entries, the ledger of b so far, the outcomes of its tentative entries that a running cluster
// records in time. It omits the erasures of later attempts, since those had not committed when entries was read.
func (s *erasedSubjects) awaitOutcomes(b *archive.Backup, entries []archive.Erasure) ([]archive.Erasure, error) {
	awaited := slices.DeleteFunc(slices.Clone(entries), func(entry archive.Erasure) bool { return entry.Kind != archive.Tentative })
	for appended, startedAt := entries, time.Now(); len(awaited) > 0 && time.Since(startedAt) < maxOutcomeWait; {
		isIgnored, now := s.observeOutcomes(appended), executor.ReadClock()
		awaited = slices.DeleteFunc(awaited, func(entry archive.Erasure) bool {
			return isIgnored(entry) || entry.Position.Time.Add(outcomeTimeout) < now
		})
		if len(awaited) > 0 {
			time.Sleep(outcomePollInterval)
		}
		// One read follows the last outcome: the read that has found a cancellation may have missed the committed entry in another file.
		var err error
		if appended, err = b.ReadLedger(s.offsets); err != nil {
			return entries, err
		}
		for i := range appended {
			if appended[i].Kind == archive.Tentative {
				appended[i].Kind = archive.Cancellation
			}
		}
		entries = append(entries, appended...)
	}
	return entries, nil
}

package backup

import (
	"context"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

const (
	// outcomeTimeout is how long after the commit deadline of a tentative entry its gateway may still record the outcome.
	outcomeTimeout = 15 * time.Second
	// maxOutcomeWait bounds awaitOutcomes if the clock of the ledger's writer is ahead.
	maxOutcomeWait      = 40 * time.Second
	outcomePollInterval = 100 * time.Millisecond
)

// awaitTentativeErasures refreshes r, and returns those of its tentative erasures of the backup with id whose outcome no running
// cluster records in time. It omits later attempts, since those had not committed at the call.
func awaitTentativeErasures(ctx context.Context, r *repository.Repository, id string) ([]repository.TentativeErasure, error) {
	err := r.Refresh()
	awaited := r.ListTentativeErasures(r.FindBackup(id))
	mayGetOutcome := func(e repository.TentativeErasure) bool {
		return executor.ReadClock() <= e.Attempt.CommitDeadline.Add(outcomeTimeout)
	}
	for startedAt, lastNumber := time.Now(), r.GetLastNumber(); err == nil && slices.ContainsFunc(awaited, mayGetOutcome) && time.Since(startedAt) < maxOutcomeWait; {
		if !clock.SleepUnlessDone(ctx, outcomePollInterval) {
			return nil, context.Cause(ctx)
		}
		err = r.Refresh()
		awaited = slices.DeleteFunc(r.ListTentativeErasures(r.FindBackup(id)), func(e repository.TentativeErasure) bool { return e.Number > lastNumber })
	}
	return awaited, err
}

// awaitOutcomes is awaitTentativeErasures before format version 4. It appends to entries, the backup's own ledger so far, the outcomes of its tentative entries that a running cluster
// records in time. It omits the erasures of later attempts, since those had not committed when entries was read.
func (s *erasedSubjects) awaitOutcomes(entries []archive.Erasure) ([]archive.Erasure, error) {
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
		if appended, err = s.backup.ReadLedger(s.offsets); err != nil {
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

package gateway

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/sql"
)

// A write that has read a personal value can put it in its record as a new value. If the subject is erased in
// between, the record aborts, but the log has the value again. This file keeps purged_at from preceding that.

// maxGuessLag is how far behind the clock the rows of a reconnaissance are taken to be.
const maxGuessLag = 500 * time.Millisecond

// beginCopy notes that the client's current call, which writes, has a stored personal value.
func (s *session) beginCopy() {
	if s.isClient && s.copyFloor.Load() == nil {
		s.copyFloor.Store(new(s.gateway.getCopyFloor()))
	}
}

func (g *Gateway) getCopyFloor() txn.Seal {
	return txn.Seal{Era: g.Executor.GetHomeEra(), Time: g.ReadClock().Add(-maxGuessLag)}
}

// markCopiedValues lets the nodes that checkpoint request, while it is pending, delay the erasures whose values it may hold.
func (s *session) markCopiedValues(request *executor.Submission, latest *guess) {
	floor := s.copyFloor.Load()
	if !s.isClient {
		// It has no personal arguments, so its values may all derive from stored ones.
		floor = &txn.Seal{Era: min(latest.era.number, s.gateway.Executor.GetHomeEra()), Time: s.gateway.getCopyFloor().Time.Add(-latest.duration)}
	}
	if floor != nil {
		request.Section = purge.AppendCopyFloor(request.Section, *floor)
	}
}

// finishCopy is called when the client's call has ended with err.
func (s *session) finishCopy(err error) {
	floor := s.copyFloor.Load()
	if floor == nil {
		return
	}
	end := txn.Seal{Era: max(s.token.Era, s.gateway.Executor.GetHomeEra()), Time: max(s.token.Time, s.gateway.ReadClock())}
	if sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
		end.Time = end.Time.Add(txn.MaxRecordLifetime)
	}
	s.gateway.Purge.AddCopy(purge.Copy{From: *floor, To: end})
	s.copyFloor.Store(nil)
}

// FindOldestCopy implements purge.Config.FindOldestCopy.
func (g *Gateway) FindOldestCopy() (oldest txn.Seal) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for s := range g.sessions {
		if floor := s.copyFloor.Load(); floor != nil && (oldest == txn.Seal{} || floor.Less(oldest)) {
			oldest = *floor
		}
	}
	return oldest
}

// checkResentValues precedes the commit of an interactive transaction, whose client may have sent back a
// value that it has read. If that has been erased, the commit fails here, before any log has the value.
func (s *session) checkResentValues() error {
	t := s.interactive
	if t == nil || !t.writes || t.source == nil || len(t.source.samples.byPartitionValue) == 0 {
		return nil
	}
	s.beginCopy()
	if !slices.ContainsFunc(t.bound, func(call *sql.Call) bool { return call != nil && call.Prepared.ReturnsPersonal }) {
		return nil
	}
	for range t.recorder.IterateStoredValues {
		t.source.expireValues()
		return t.source.checkErasures([]sql.PersonalOrigin{{}})
	}
	return nil
}

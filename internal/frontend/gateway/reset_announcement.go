package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/frontend/maintenance"
	"github.com/domicile-db/domicile/internal/sql"
)

// announcementLifetime is the time from an announcement to its Expiry. An attempt renews one that is half as old.
const announcementLifetime = time.Minute

// resetAnnouncement is the sql.ResetAnnouncement of a request. Its ID is 0 until a record needs it, and its Expiry until it is stored.
type resetAnnouncement struct {
	sql.ResetAnnouncement
	counterIDs []int64
	// unqueuedCounterIDs has the sequences that any attempt may have announced, and whose resets no record is known to have queued.
	unqueuedCounterIDs []int64
	// pendingWrites has the announcements and the homed records whose outcome is unknown.
	pendingWrites []pendingResetWrite
}

// pendingResetWrite queues the resets of queuedCounterIDs if it commits. An announcement has none.
type pendingResetWrite struct {
	ticket           *txnstatus.Ticket
	queuedCounterIDs []int64
}

// needsAnnouncement reports whether the record of t, whose dry run was in era, queues resets that must be announced.
func (w *writeCoordinator) needsAnnouncement(t *transaction, era *eraState) bool {
	return !t.isGlobal && w.commitsResets(t) && era.catalog.ClusterVersion >= 5
}

// assignAnnouncementID precedes newResetCall for a record that needs an announcement.
func (w *writeCoordinator) assignAnnouncementID() {
	if a := &w.effects.announcement; a.ID == 0 {
		a.ID = int64(w.gateway.Uint64()&math.MaxInt64) | 1
	}
}

// announceResets returns once the global log has announced the buffered resets, and orders the record of attempt after that.
func (w *writeCoordinator) announceResets(attempt *writeAttempt) error {
	a, counterIDs, now := &w.effects.announcement, w.effects.sequences.ListResetCounterIDs(), w.gateway.ReadClock()
	if a.Expiry.Sub(now) < announcementLifetime/2 || !slices.Equal(a.counterIDs, counterIDs) {
		renewed := sql.ResetAnnouncement{ID: a.ID, Expiry: now.Add(announcementLifetime)}
		_, err := w.writeSideEffects(txn.Global, sql.NewResetAnnouncement(renewed, counterIDs))
		if ticket := findTicket(err); ticket != nil {
			a.pendingWrites = append(a.pendingWrites, pendingResetWrite{ticket: ticket})
		}
		a.unqueuedCounterIDs = append(excludeCounterIDs(a.unqueuedCounterIDs, counterIDs), counterIDs...)
		if err != nil {
			return w.hideUnknownOutcome(txn.Global, err)
		}
		a.ResetAnnouncement, a.counterIDs = renewed, counterIDs
	}
	attempt.request.Token, attempt.request.MaxExpiry = txn.MaxPosition(attempt.request.Token, w.token), a.Expiry
	return w.awaitHomes(attempt.homes)
}

func excludeCounterIDs(counterIDs, excluded []int64) []int64 {
	return slices.DeleteFunc(counterIDs, func(counterID int64) bool { return slices.Contains(excluded, counterID) })
}

// noteHomedRecord follows a record with the resets of a.counterIDs that has committed. If ticket is not nil, it only may have.
func (a *resetAnnouncement) noteHomedRecord(ticket *txnstatus.Ticket) {
	if ticket != nil {
		a.pendingWrites = append(a.pendingWrites, pendingResetWrite{ticket, a.counterIDs})
	} else {
		a.unqueuedCounterIDs = excludeCounterIDs(a.unqueuedCounterIDs, a.counterIDs)
	}
}

// finishAnnouncement clears the session's announcement. In the background, it withdraws it for the sequences whose resets no
// record has queued, since no publication may follow that would remove it.
func (s *session) finishAnnouncement() {
	g, a, token := s.gateway, s.effects.announcement, s.token
	if s.effects.announcement = (resetAnnouncement{}); len(a.unqueuedCounterIDs) == 0 {
		return
	}
	go func() {
		for _, pending := range a.pendingWrites {
			if g.awaitFinalAnswer(pending.ticket).State != txnstatus.Aborted {
				a.unqueuedCounterIDs = excludeCounterIDs(a.unqueuedCounterIDs, pending.queuedCounterIDs)
			}
		}
		waiter, startedAt := newSession(g, &Settings{}), g.Now()
		for len(a.unqueuedCounterIDs) > 0 && g.measureSince(startedAt) < announcementLifetime {
			_, _, err := g.queryInternal(token, internalTimeout, sql.NewResetWithdrawal(a.ID, a.unqueuedCounterIDs))
			if err == nil || waiter.sleep(maintenance.ResetSweepInterval) != nil {
				return
			}
		}
	}()
}

// awaitAnnouncedResets returns once this node has the log of region with every unpublished reset of a sequence
// that s.importedToken covers. isRequired is false if there can be none. It returns 55R01 if that log does not arrive.
func (s *session) awaitAnnouncedResets(era *eraState, region txn.Home, counterID int64) (isRequired bool, err error) {
	g := s.gateway
	if region == g.region || s.importedToken == (txn.Position{}) {
		return false, nil
	} else if era.catalog.ClusterVersion < 5 {
		return false, s.awaitForeignToken(region)
	}
	expiry, err := sql.ReadAnnouncedExpiry(region, counterID, era.readGlobalRow)
	if expiry == 0 || err != nil {
		return false, err
	}
	isDone := func() bool {
		frontier := g.getFrontier(region)
		return frontier.Covers(s.importedToken) || frontier.Time > expiry
	}
	return true, s.poll(isDone, func(waited time.Duration) error {
		if g.hasWaitedTooLong(region, waited) && !g.getHomeHealth(region).IsPaused {
			return g.newUnavailableError(region)
		}
		return g.checkReachable(region)
	})
}

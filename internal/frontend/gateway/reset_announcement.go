package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// announcementLifetime is the time from an announcement to its Expiry. An attempt renews one that is half as old.
const announcementLifetime = time.Minute

// resetAnnouncement is the sql.ResetAnnouncement of a request. Its ID is 0 until a record needs it, and its Expiry until it is stored.
type resetAnnouncement struct {
	sql.ResetAnnouncement
	counterIDs []int64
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
		if _, err := w.runSideEffect(txn.Global, sql.NewResetAnnouncement(renewed, counterIDs)); err != nil {
			return err
		}
		*a = resetAnnouncement{renewed, counterIDs}
	}
	attempt.request.Token, attempt.request.MaxExpiry = txn.MaxPosition(attempt.request.Token, w.token), a.Expiry
	return w.awaitHomes(attempt.homes)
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
	if !isDone() {
		s.releaseSlot()
	}
	return true, s.poll(isDone, func(waited time.Duration) error {
		if g.hasWaitedTooLong(region, waited) && !g.getHomeHealth(region).IsPaused {
			return g.newUnavailableError(region)
		}
		return g.checkReachable(region)
	})
}

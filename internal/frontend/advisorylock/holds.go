package advisorylock

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

const (
	// lockLifetime is how long a hold outlasts its last renewal, and so its gateway.
	lockLifetime = 15 * time.Second
	// lockValidity is how long after a renewal began the session may rely on it. The rest of
	// lockLifetime covers the homed records in flight.
	lockValidity        = 9 * time.Second
	lockRenewalInterval = 2 * time.Second
	lockPollInterval    = 20 * time.Millisecond
	releaseTimeout      = 10 * time.Second
)

// hold is the session's entry in the row of a lock.
type hold struct {
	id     lockID
	ticket int64
	// renewedAt is the start of the last renewal, or zero if the hold is lost. Locks.mutex guards it.
	renewedAt Instant
}

// Instant is a reading of two clocks. The monotonic one may stop or run at a wrong rate, as in a suspended machine, and the
// median of the zones' clocks may step. So a lease ends for its holder by either, and for the others only by both.
type Instant struct {
	Monotonic time.Time
	Median    txn.Time
}

// measureSince returns the shorter and the longer of the two clocks' durations from start to now.
func (now Instant) measureSince(start Instant) (shorter, longer time.Duration) {
	monotonic, median := now.Monotonic.Sub(start.Monotonic), now.Median.Sub(start.Median)
	return min(monotonic, median), max(monotonic, median)
}

// PendingWrites stands for writes of a session whose outcomes were unknown when their calls ended.
type PendingWrites struct {
	// Done is closed once Position covers those that have committed, and no other can commit.
	Done     chan struct{}
	Position txn.Position
}

// Finish completes w at position, once previous, which may be nil, is complete too.
func (w *PendingWrites) Finish(position txn.Position, previous *PendingWrites) {
	if w.Position = position; previous != nil {
		<-previous.Done
		w.Position = txn.MaxPosition(position, previous.Position)
	}
	close(w.Done)
}

// HasHolds reports whether the session holds any lock.
func (l *Locks) HasHolds() bool { return len(l.holds) > 0 }

// ListTickets returns sql.LockHolder.Ticket of each hold.
func (l *Locks) ListTickets() (tickets []int64) {
	for _, h := range l.holds {
		tickets = append(tickets, h.ticket)
	}
	return tickets
}

// CheckLease fails once another session could take one of the locks before this one's work commits.
func (l *Locks) CheckLease() error {
	renewedAt := l.oldestRenewal.Load()
	if renewedAt == nil {
		return nil
	}
	if _, age := l.session.ReadInstant().measureSince(*renewedAt); age > lockValidity {
		return sqlerr.New(sqlerr.HomeUnavailable, "the advisory locks of this session could not be renewed in home %q, and may be lost", txn.WorldName).
			WithHint("Close the connection.")
	}
	return nil
}

func (l *Locks) listUpdates(action sql.LockAction, holds ...*hold) []sql.InternalCall {
	calls := make([]sql.InternalCall, len(holds))
	for i, h := range holds {
		calls[i] = sql.NewLockUpdate(h.id.LockName, action, sql.LockHolder{Session: l.id, Ticket: h.ticket, IsExclusive: h.id.isExclusive, RenewalID: rand.Int64()})
	}
	return calls
}

// tryAcquire reports whether it has added a hold. It raises the session's token above the last release, so the
// session reads what the previous holder wrote.
func (l *Locks) tryAcquire(id lockID) (bool, error) {
	h := &hold{id: id, ticket: rand.Int64(), renewedAt: l.session.ReadInstant()}
	values, err := l.session.RunSideEffect(l.world, l.listUpdates(sql.AcquireLock, h)[0])
	if err != nil {
		// The hold may exist. If this release fails too, it expires.
		go l.releaseAfter(txn.Position{}, nil, h)
		return false, err
	}
	if values[0].GetBool() {
		l.addHold(h)
	} else if l.isAttempt {
		return false, l.checkOtherAttempts(id)
	}
	return values[0].GetBool(), nil
}

// checkOtherAttempts follows a refused acquisition of id. The routine must not take that for a conflict with another session.
func (l *Locks) checkOtherAttempts(id lockID) error {
	stored, err := l.session.ReadRow(id.BuildKey(l.world))
	if slices.ContainsFunc(sql.DecodeLockHolders(stored), func(h sql.LockHolder) bool { return h.Session != l.id && (h.Session^l.id)&^attemptMask == 0 }) {
		return ErrOtherAttempt
	}
	return err
}

func (l *Locks) addHold(h *hold) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holds[h.id] = h
	if l.publishValidityLocked(); len(l.holds) == 1 {
		var ctx context.Context
		ctx, l.stopRenewal = context.WithCancel(context.Background())
		go func() {
			for interval := lockRenewalInterval; clock.SleepUnlessDone(ctx, interval); {
				if interval = lockRenewalInterval; !l.renewHolds(l.listHolds()) {
					interval /= 8
				}
			}
		}()
	}
}

func (l *Locks) listHolds() []*hold {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Values(l.holds))
}

func (l *Locks) publishValidityLocked() {
	var earliest *Instant
	for _, h := range l.holds {
		if renewedAt := h.renewedAt; earliest == nil || renewedAt.Monotonic.Before(earliest.Monotonic) {
			earliest = &renewedAt
		}
	}
	l.oldestRenewal.Store(earliest)
}

// renewHolds reports whether it has extended all of holds.
func (l *Locks) renewHolds(holds []*hold) bool {
	startedAt := l.session.ReadInstant()
	values, err := l.session.QueryInternal(txn.Position{}, lockValidity/2, l.listUpdates(sql.RenewLock, holds...)...)
	if err != nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	renewedCount := 0
	for i, h := range holds {
		if h.renewedAt = (Instant{}); values[i].GetBool() {
			h.renewedAt = startedAt
			renewedCount++
		}
	}
	l.publishValidityLocked()
	return renewedCount == len(holds)
}

// releaseHolds releases the holds that isUnused accepts. The release continues if the call in progress ends first.
func (l *Locks) releaseHolds(isUnused func(lockID) bool) {
	released := slices.DeleteFunc(l.listHolds(), func(h *hold) bool { return !isUnused(h.id) })
	if len(released) == 0 {
		return
	}
	l.mutex.Lock()
	for _, h := range released {
		delete(l.holds, h.id)
	}
	if l.publishValidityLocked(); len(l.holds) == 0 {
		l.stopRenewal()
	}
	l.mutex.Unlock()
	token, pending := l.session.GetToken(), l.session.GetPendingWrites()
	isReleased := make(chan struct{})
	l.isReleased = isReleased
	l.session.AwaitDetached(func() {
		defer close(isReleased)
		l.releaseAfter(token, pending, released...)
	})
}

// AwaitReleases waits for the last release, if that has outlasted its call.
func (l *Locks) AwaitReleases() {
	if isReleased := l.isReleased; isReleased != nil {
		l.isReleased = nil
		l.session.AwaitDetached(func() { <-isReleased })
	}
}

// releaseAfter sequences the release of holds after token and pending, which may be nil. If that takes long or fails, the
// holds expire, as those of a lost gateway do.
func (l *Locks) releaseAfter(token txn.Position, pending *PendingWrites, holds ...*hold) {
	if pending != nil {
		<-pending.Done
		token = txn.MaxPosition(token, pending.Position)
	}
	_, _ = l.session.QueryInternal(token, releaseTimeout, l.listUpdates(sql.ReleaseLock, holds...)...)
}

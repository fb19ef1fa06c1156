// Package advisorylock implements a session's advisory locks, as leases in home world.
package advisorylock

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// lockLifetime is how long a hold outlasts its last renewal, and so its gateway.
	lockLifetime = 15 * time.Second
	// lockValidity is how long after a renewal began the session may rely on it. The rest of
	// lockLifetime covers the records in flight, and the difference between the clocks of two gateways.
	lockValidity        = 9 * time.Second
	lockRenewalInterval = 2 * time.Second
	lockPollInterval    = 20 * time.Millisecond
	releaseTimeout      = 10 * time.Second
	maxLockCount        = 1024
)

type lockID struct {
	sql.LockName
	isExclusive bool
}

// heldLock counts the acquisitions of one hold.
type heldLock struct {
	ticket                         int64
	sessionCount, transactionCount int
}

// Session is the gateway session that holds the locks.
type Session interface {
	// RunSideEffect sequences call outside the session's transaction, raises its token, and returns the values.
	RunSideEffect(home txn.Home, call sql.InternalCall) ([]value.Value, error)
	// QueryInternal sequences calls after token, and returns their values. It is the only method that other
	// goroutines call, also after the session has closed.
	QueryInternal(token txn.Position, timeout time.Duration, calls ...sql.InternalCall) ([]value.Value, error)
	// GuessRow returns the newest version of a row that this zone has executed.
	GuessRow(key txn.Key) (row.Row, error)
	// PauseLockWait waits for duration. It fails if the call in progress ends, or once lock_timeout has passed since start.
	PauseLockWait(duration time.Duration, start time.Time) error
	// ReleaseSlot frees the admission slot of the call in progress.
	ReleaseSlot()
	// GetToken returns the session token.
	GetToken() txn.Position
}

// Locks is the advisory locks of one session.
type Locks struct {
	session Session
	world   txn.Home
	id      int64
	// mutex guards held, which only the session changes, and which a goroutine renews until stopRenewal.
	mutex       sync.Mutex
	held        map[lockID]*heldLock
	stopRenewal context.CancelFunc
	// validUntil is nil while no lock is held.
	validUntil atomic.Pointer[time.Time]
	// hasAcquired is set by each new hold.
	hasAcquired bool
}

// New returns the Locks of a session that holds none.
func New(session Session, world txn.Home) *Locks { return &Locks{session: session, world: world} }

// TakeAcquiredFlag reports whether the session has gained a hold since the previous call.
func (l *Locks) TakeAcquiredFlag() bool {
	hasAcquired := l.hasAcquired
	l.hasAcquired = false
	return hasAcquired
}

// CheckLease fails once another session could take one of the locks before this one's work commits.
func (l *Locks) CheckLease() error {
	if until := l.validUntil.Load(); until != nil && time.Until(*until) < 0 {
		return sqlerr.New(sqlerr.HomeUnavailable, "the advisory locks of this session could not be renewed in home %q, and may be lost", txn.WorldName).
			WithHint("Close the connection.")
	}
	return nil
}

func (l *Locks) newUpdate(id lockID, ticket int64, action sql.LockAction) sql.InternalCall {
	now := executor.ReadClock()
	return sql.NewLockUpdate(id.LockName, action, sql.LockHolder{Session: l.id, Ticket: ticket, IsExclusive: id.isExclusive, Expiry: now.Add(lockLifetime)}, now)
}

// RunFunction runs one of the functions whose names contain "advisory".
func (l *Locks) RunFunction(name string, arguments []value.Value) (value.Value, error) {
	if name == "pg_advisory_unlock_all" {
		l.releaseLocks(func(held *heldLock) { held.sessionCount = 0 })
		return value.NewVoid(), nil
	}
	id := lockID{sql.LockName{ArgumentCount: int64(len(arguments)), Key: arguments[0].GetInt()}, !strings.HasSuffix(name, "_shared")}
	if len(arguments) == 2 {
		id.Key = id.Key<<32 | int64(uint32(arguments[1].GetInt()))
	}
	held, waits := l.held[id], !strings.Contains(name, "_try_")
	if strings.Contains(name, "_unlock") {
		if held == nil || held.sessionCount == 0 {
			return value.NewBool(false), nil
		}
		held.sessionCount--
		l.releaseLocks(func(*heldLock) {})
		return value.NewBool(true), nil
	}
	if held == nil {
		var err error
		if held, err = l.acquireLock(id, waits); held == nil {
			return value.NewBool(false), err
		}
	}
	if strings.Contains(name, "_xact_") {
		held.transactionCount++
	} else {
		held.sessionCount++
	}
	if waits {
		return value.NewVoid(), nil
	}
	return value.NewBool(true), nil
}

// acquireLock returns a new hold, or nil. It raises the session's token above the last release, so the
// session reads what the previous holder wrote.
func (l *Locks) acquireLock(id lockID, waits bool) (*heldLock, error) {
	if len(l.held) >= maxLockCount {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "a session can hold at most %d advisory locks", maxLockCount)
	}
	if l.held == nil {
		l.id, l.held = rand.Int64(), map[lockID]*heldLock{}
	}
	for start := time.Now(); ; {
		held, validUntil := &heldLock{ticket: rand.Int64()}, time.Now().Add(lockValidity)
		values, err := l.session.RunSideEffect(l.world, l.newUpdate(id, held.ticket, sql.AcquireLock))
		if err != nil {
			// The hold may exist. If this release fails too, it expires.
			go func() {
				_, _ = l.session.QueryInternal(txn.Position{}, releaseTimeout, l.newUpdate(id, held.ticket, sql.ReleaseLock))
			}()
			return nil, err
		}
		if values[0].GetBool() {
			l.addHold(id, held, validUntil)
			return held, nil
		}
		if !waits {
			return nil, nil
		}
		if err := l.awaitLockRelease(id, start); err != nil {
			return nil, err
		}
	}
}

// awaitLockRelease watches this zone's copy of the lock, so that waiting writes nothing.
func (l *Locks) awaitLockRelease(id lockID, start time.Time) error {
	holder := sql.LockHolder{Session: l.id, IsExclusive: id.isExclusive}
	for {
		if err := l.session.PauseLockWait(lockPollInterval, start); err != nil {
			return err
		}
		if stored, err := l.session.GuessRow(id.BuildKey(l.world)); err != nil || !holder.HasConflict(stored, executor.ReadClock()) {
			return err
		}
	}
}

func (l *Locks) addHold(id lockID, held *heldLock, validUntil time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current := l.validUntil.Load(); current == nil || validUntil.Before(*current) {
		l.validUntil.Store(&validUntil)
	}
	if l.held[id], l.hasAcquired = held, true; len(l.held) == 1 {
		var ctx context.Context
		ctx, l.stopRenewal = context.WithCancel(context.Background())
		go func() {
			for interval := lockRenewalInterval; clock.SleepUnlessDone(ctx, interval); {
				if interval = lockRenewalInterval; !l.renewHolds(ctx) {
					interval /= 8
				}
			}
		}()
	}
}

// renewHolds reports whether it has extended every hold.
func (l *Locks) renewHolds(ctx context.Context) bool {
	validUntil := time.Now().Add(lockValidity)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if ctx.Err() != nil {
		return false
	}
	var calls []sql.InternalCall
	for id, held := range l.held {
		calls = append(calls, l.newUpdate(id, held.ticket, sql.RenewLock))
	}
	values, err := l.session.QueryInternal(txn.Position{}, lockValidity/2, calls...)
	if err != nil || slices.ContainsFunc(values, func(isRenewed value.Value) bool { return !isRenewed.GetBool() }) {
		return false
	}
	l.validUntil.Store(&validUntil)
	return true
}

// ReleaseTransactionLocks runs at the end of each transaction of a client.
func (l *Locks) ReleaseTransactionLocks() {
	l.releaseLocks(func(held *heldLock) { held.transactionCount = 0 })
}

// ReleaseAllLocks releases the locks of both the session and its transaction.
func (l *Locks) ReleaseAllLocks() {
	l.releaseLocks(func(held *heldLock) { held.sessionCount, held.transactionCount = 0, 0 })
}

// releaseLocks applies update to each hold, and releases those that then have no acquisition left. A
// release that fails is not an error, since the hold expires.
func (l *Locks) releaseLocks(update func(*heldLock)) {
	var released []lockID
	for id, held := range l.held {
		if update(held); held.sessionCount+held.transactionCount == 0 {
			released = append(released, id)
		}
	}
	if released == nil {
		return
	}
	l.session.ReleaseSlot()
	var calls []sql.InternalCall
	l.mutex.Lock()
	for _, id := range released {
		calls = append(calls, l.newUpdate(id, l.held[id].ticket, sql.ReleaseLock))
		delete(l.held, id)
	}
	if len(l.held) == 0 {
		l.stopRenewal()
		l.validUntil.Store(nil)
	}
	l.mutex.Unlock()
	_, _ = l.session.QueryInternal(l.session.GetToken(), releaseTimeout, calls...)
}

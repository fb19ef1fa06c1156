// Package advisorylock implements a session's advisory locks, as leases in home world.
package advisorylock

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const maxLockCount = 1024

// attemptMask has the bits in which the sql.LockHolder.Session of two attempts on one deferred call may differ.
const attemptMask = 1<<16 - 1

// ErrOtherAttempt ends an attempt on a deferred call if another holds its lock, or has finished it. SQL cannot catch it.
var ErrOtherAttempt = errors.New("another attempt holds the advisory lock of the deferred call, or has finished that call")

type lockID struct {
	sql.LockName
	isExclusive bool
}

// lockCounts counts the acquisitions of one lock.
type lockCounts struct{ sessionCount, transactionCount int }

// Session is the gateway session that holds the locks.
type Session interface {
	// RunSideEffect sequences call outside the session's transaction, raises its token, and returns the values.
	RunSideEffect(home txn.Home, call sql.InternalCall) ([]value.Value, error)
	// QueryInternal sequences calls after token, and returns their values. Other goroutines call it too,
	// also after the session has closed.
	QueryInternal(token txn.Position, timeout time.Duration, calls ...sql.InternalCall) ([]value.Value, error)
	// GuessRow returns the newest version of a row that this zone has executed.
	GuessRow(key txn.Key) (row.Row, error)
	// ReadRow returns the version of a row at the session token.
	ReadRow(key txn.Key) (row.Row, error)
	// PauseLockWait waits for duration. It fails if the call in progress ends, or once lock_timeout has passed since start.
	PauseLockWait(duration time.Duration, start time.Time) error
	// AwaitDetached runs work on another goroutine, and waits until that returns or the call in progress ends.
	AwaitDetached(work func())
	// ReadInstant returns the node's clocks. Other goroutines call it too.
	ReadInstant() Instant
	// GetToken returns the session token.
	GetToken() txn.Position
	// GetRowLockOwner returns the owner of the session's row locks. It is zero until the block requests one, and before cluster version 5.
	GetRowLockOwner() txn.ID
	// GetPendingWrites returns the session's writes that the token may not cover, or nil.
	GetPendingWrites() *PendingWrites
	// IsAttemptCertain reports whether the calls of the current attempt so far depend on no guessed row.
	IsAttemptCertain() bool
	// TryPublishResets publishes the buffered calls of setval of the current attempt. It returns false if a retry may not repeat them.
	TryPublishResets() (bool, error)
	// DiscardAttempt returns the error that starts the request again, without the draws and the buffered calls of setval of the
	// current attempt. It returns nil and does nothing if that is not possible.
	DiscardAttempt() error
}

// Locks is the advisory locks of one session. A call within an attempt, which may be discarded, acquires a hold at
// once but otherwise changes only counts. The holds that the final counts do not need are released afterwards.
type Locks struct {
	session Session
	world   txn.Home
	id      int64
	// isAttempt is set in the session of a deferred call.
	isAttempt bool
	// counts includes the current attempt, and has a zero element for each lock that this has unlocked. settledCounts
	// excludes it.
	counts, settledCounts map[lockID]lockCounts
	// mutex guards holds, which only the session changes, and which a goroutine renews until stopRenewal.
	mutex       sync.Mutex
	holds       map[lockID]*hold
	stopRenewal context.CancelFunc
	// oldestRenewal is the earliest hold.renewedAt, or nil while no lock is held.
	oldestRenewal atomic.Pointer[Instant]
	// isReleased, unless it is nil, is closed when the last release has ended.
	isReleased chan struct{}
	// hasAcquired is set by each hold that a function adds.
	hasAcquired bool
	// failedWaits holds the errors of the waits that followed DiscardAttempt. A later attempt gets them instead of waiting.
	failedWaits map[lockID]error
}

// New returns the Locks of a session that holds none. callID identifies the deferred call that it attempts, or is 0.
func New(session Session, world txn.Home, callID int64) *Locks {
	id := rand.Int64()
	if callID != 0 {
		id = callID&^attemptMask | id&attemptMask
	}
	return &Locks{
		session: session, world: world, id: id, isAttempt: callID != 0,
		counts: map[lockID]lockCounts{}, settledCounts: map[lockID]lockCounts{}, holds: map[lockID]*hold{}, failedWaits: map[lockID]error{},
	}
}

// TakeAcquiredFlag reports whether the session has gained a hold since the previous call.
func (l *Locks) TakeAcquiredFlag() bool {
	hasAcquired := l.hasAcquired
	l.hasAcquired = false
	return hasAcquired
}

// hashKey returns the name that all regions store for the key in arguments, which may later turn out to be a personal value.
func hashKey(arguments []value.Value) sql.LockName {
	var key []byte
	for _, argument := range arguments {
		key = binary.BigEndian.AppendUint64(key, uint64(argument.GetInt()))
	}
	hash := sha256.Sum256(key)
	return sql.LockName{High: int64(binary.BigEndian.Uint64(hash[:])), Low: int64(binary.BigEndian.Uint64(hash[8:]))}
}

// RunFunction runs one of the functions whose names contain "advisory". Unless apply is nil, the caller must call it to
// count the call in the current attempt.
func (l *Locks) RunFunction(name string, arguments []value.Value) (result value.Value, apply func(), err error) {
	if name == "pg_advisory_unlock_all" {
		return value.NewVoid(), func() {
			for id, counts := range l.counts {
				l.counts[id] = lockCounts{transactionCount: counts.transactionCount}
			}
		}, nil
	}
	id, waits := newLockID(name, arguments), !strings.Contains(name, "_try_")
	change := lockCounts{sessionCount: 1}
	apply = func() {
		l.counts[id] = lockCounts{l.counts[id].sessionCount + change.sessionCount, l.counts[id].transactionCount + change.transactionCount}
	}
	switch {
	case strings.Contains(name, "_unlock") && l.counts[id].sessionCount == 0:
		return value.NewBool(false), nil, nil
	case strings.Contains(name, "_unlock"):
		change.sessionCount = -1
		return value.NewBool(true), apply, nil
	case strings.Contains(name, "_xact_"):
		change = lockCounts{transactionCount: 1}
	}
	if l.holds[id] == nil {
		if l.hasAcquired, err = l.acquireLock(id, waits); !l.hasAcquired || err != nil {
			return value.NewBool(false), nil, err
		}
	}
	if waits {
		return value.NewVoid(), apply, nil
	}
	return value.NewBool(true), apply, nil
}

func newLockID(functionName string, arguments []value.Value) lockID {
	return lockID{hashKey(arguments), !strings.HasSuffix(functionName, "_shared")}
}

// IsHeld reports whether the session has the lock that a call of the locking function name would acquire.
func (l *Locks) IsHeld(name string, arguments []value.Value) bool {
	return l.holds[newLockID(name, arguments)] != nil
}

// acquireLock reports whether it has added a hold.
func (l *Locks) acquireLock(id lockID, waits bool) (bool, error) {
	if len(l.holds) >= maxLockCount {
		if err := l.ReleaseBeforeWait(); err != nil {
			return false, err
		} else if len(l.holds) >= maxLockCount {
			return false, sqlerr.New(sqlerr.ProgramLimitExceeded, "a session can hold at most %d advisory locks", maxLockCount)
		}
	}
	for start := time.Now(); ; {
		if isAcquired, err := l.tryAcquire(id); isAcquired || err != nil || !waits {
			return isAcquired, err
		}
		// A discarded attempt may have taken its locks in another order.
		l.releaseHolds(func(id lockID) bool { _, isUsed := l.counts[id]; return !isUsed })
		if err := cmp.Or(l.ReleaseBeforeWait(), l.failedWaits[id]); err != nil {
			return false, err
		}
		if l.hasUnlockedHold() {
			// The next holder cannot see the attempt's setval, so the request is ordered after that holder.
			if restart := l.session.DiscardAttempt(); restart != nil {
				l.releaseHolds(l.isUnlocked)
				isAcquired, err := l.acquireLock(id, true)
				l.failedWaits[id] = err
				return isAcquired, restart
			}
		}
		if err := l.awaitLockRelease(id, start); err != nil {
			return false, err
		}
	}
}

// ReleaseBeforeWait releases the locks that the current attempt has unlocked, so that a wait causes no deadlock. It keeps
// one of an earlier statement unless the unlock is certain. It keeps all after a setval that cannot be published yet, since their
// next holder must see that.
func (l *Locks) ReleaseBeforeWait() error {
	if !l.hasUnlockedHold() {
		return nil
	}
	isPublished, err := l.session.TryPublishResets()
	if isPublished {
		l.releaseHolds(l.isUnlocked)
	}
	return err
}

func (l *Locks) isUnlocked(id lockID) bool {
	counts, isUsed := l.counts[id]
	return isUsed && counts == lockCounts{} && (l.settledCounts[id] == lockCounts{} || l.session.IsAttemptCertain())
}

func (l *Locks) hasUnlockedHold() bool {
	return slices.ContainsFunc(l.listHolds(), func(h *hold) bool { return l.isUnlocked(h.id) })
}

// RewindCounts undoes the calls of the current attempt.
func (l *Locks) RewindCounts() { l.counts = maps.Clone(l.settledCounts) }

// SettleCounts makes the calls of the current attempt final. One of the Release methods must follow.
func (l *Locks) SettleCounts() {
	maps.DeleteFunc(l.counts, func(_ lockID, counts lockCounts) bool { return counts == lockCounts{} })
	for id := range l.counts {
		if l.holds[id] != nil {
			continue
		}
		// The final execution has stopped before an unlock that ReleaseBeforeWait has performed.
		if _, wasCertain := l.settledCounts[id]; wasCertain {
			delete(l.counts, id)
		} else if isAcquired, _ := l.tryAcquire(id); !isAcquired {
			l.addHold(&hold{id: id, ticket: rand.Int64()}) // CheckLease reports it as lost
		}
	}
	clear(l.failedWaits)
	clear(l.settledCounts)
	maps.Copy(l.settledCounts, l.counts)
}

// ReleaseUnusedLocks settles the counts, and releases the locks that have no acquisition left.
func (l *Locks) ReleaseUnusedLocks() {
	if l.SettleCounts(); len(l.holds) > len(l.counts) {
		l.releaseHolds(func(id lockID) bool { return l.counts[id] == lockCounts{} })
	}
}

// ReleaseTransactionLocks runs at the end of each transaction of a client.
func (l *Locks) ReleaseTransactionLocks() {
	for id, counts := range l.counts {
		l.counts[id] = lockCounts{sessionCount: counts.sessionCount}
	}
	l.ReleaseUnusedLocks()
}

// ReleaseAllLocks releases the locks of both the session and its transaction.
func (l *Locks) ReleaseAllLocks() {
	clear(l.counts)
	l.ReleaseUnusedLocks()
}

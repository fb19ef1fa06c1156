package advisorylock

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// deadlockTimeout is the duration after which a wait is checked for a deadlock, as in PostgreSQL.
const deadlockTimeout = time.Second

// blockerPollInterval is how long the recorded wait for a row may lag behind the known blockers.
const blockerPollInterval = 100 * time.Millisecond

// awaitLockRelease watches this zone's copy of the lock. Only a long wait of a session that holds other locks writes anything.
func (l *Locks) awaitLockRelease(id lockID, start time.Time) error {
	holder := sql.LockHolder{Session: l.id, IsExclusive: id.isExclusive}
	ctx, endWait := context.WithCancelCause(context.Background())
	defer endWait(nil)
	if rowOwner := l.session.GetRowLockOwner(); l.HasHolds() || rowOwner != (txn.ID{}) {
		go func() { endWait(l.detectDeadlock(ctx, id.LockName, holder, rowOwner)) }()
	}
	for ctx.Err() == nil {
		if err := l.session.PauseLockWait(lockPollInterval, start); err != nil {
			return err
		}
		if stored, err := l.session.GuessRow(id.BuildKey(l.world)); err != nil || !holder.HasConflict(stored) {
			return err
		}
	}
	return context.Cause(ctx)
}

// detectDeadlock keeps the wait of waiter for name recorded until ctx ends, or returns 40P01. Home world orders the records, so
// only the last wait of a cycle fails. rowOwner is the result of Session.GetRowLockOwner.
func (l *Locks) detectDeadlock(ctx context.Context, name sql.LockName, waiter sql.LockHolder, rowOwner txn.ID) error {
	if !clock.SleepUnlessDone(ctx, deadlockTimeout) {
		return nil
	}
	removals := []sql.InternalCall{sql.NewLockWaitRemoval(name, l.id)}
	if rowOwner != (txn.ID{}) {
		removals = append(removals, sql.NewSessionWait(nil, sql.LockHolder{Session: hashRowOwner(rowOwner)}))
	}
	defer l.removeWaits(removals...)
	for isWaiting := true; isWaiting; isWaiting = clock.SleepUnlessDone(ctx, lockRenewalInterval) {
		var calls []sql.InternalCall
		if waiter.RenewalID = rand.Int64(); rowOwner != (txn.ID{}) {
			// The waiters for the session's rows know only their owner.
			calls = append(calls, sql.NewSessionWait([]int64{l.id}, sql.LockHolder{Session: hashRowOwner(rowOwner), RenewalID: waiter.RenewalID}))
		}
		if _, err := l.recordWaits(append(calls, sql.NewLockWait(name, waiter))...); err != nil {
			return err
		}
	}
	return nil
}

// WatchRowWait looks for a cycle through advisory locks until ctx ends, while the session waits for a row lock. It returns 40P01
// if that wait closes one. It runs on a goroutine of its own, and listBlockers returns rowlock.Result.Blockers.
func (l *Locks) WatchRowWait(ctx context.Context, listBlockers func() []txn.ID) error {
	var recorded []int64
	var recordedAt time.Time
	defer func() {
		if !recordedAt.IsZero() {
			l.removeWaits(sql.NewSessionWait(nil, sql.LockHolder{Session: l.id}))
		}
	}()
	for delay, isStored := deadlockTimeout, true; clock.SleepUnlessDone(ctx, delay); delay = blockerPollInterval {
		var blockers []int64
		for _, owner := range listBlockers() {
			blockers = append(blockers, hashRowOwner(owner))
		}
		if !isStored || !slices.Equal(blockers, recorded) || blockers != nil && time.Since(recordedAt) >= lockRenewalInterval {
			var err error
			recorded, recordedAt = blockers, time.Now()
			if isStored, err = l.recordWaits(sql.NewSessionWait(blockers, sql.LockHolder{Session: l.id, RenewalID: rand.Int64()})); err != nil {
				return err
			}
		}
	}
	return nil
}

// hashRowOwner returns the session that stands for an owner of row locks in the recorded waits.
func hashRowOwner(owner txn.ID) int64 {
	return hashKey([]value.Value{value.NewInt(int64(owner.Origin)), value.NewInt(int64(owner.Serial))}).Low
}

// recordWaits returns 40P01 if one of calls would close a cycle, and no other error.
func (l *Locks) recordWaits(calls ...sql.InternalCall) (isStored bool, _ error) {
	values, err := l.session.QueryInternal(txn.Position{}, releaseTimeout, calls...)
	if err == nil && slices.ContainsFunc(values, func(isRecorded value.Value) bool { return !isRecorded.GetBool() }) {
		return false, sqlerr.New(sqlerr.DeadlockDetected, "deadlock detected")
	}
	return err == nil, nil
}

// removeWaits runs calls in the background. After a failure the records expire.
func (l *Locks) removeWaits(calls ...sql.InternalCall) {
	go func() { _, _ = l.session.QueryInternal(txn.Position{}, releaseTimeout, calls...) }()
}

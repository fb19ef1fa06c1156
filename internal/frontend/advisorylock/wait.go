package advisorylock

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// deadlockTimeout is the duration after which a wait is checked for a deadlock, as in PostgreSQL.
const deadlockTimeout = time.Second

// awaitLockRelease watches this zone's copy of the lock. Only a long wait of a session that holds other locks writes anything.
func (l *Locks) awaitLockRelease(id lockID, start time.Time) error {
	holder := sql.LockHolder{Session: l.id, IsExclusive: id.isExclusive}
	ctx, endWait := context.WithCancelCause(context.Background())
	defer endWait(nil)
	if l.HasHolds() {
		go func() { endWait(l.detectDeadlock(ctx, id.LockName, holder)) }()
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
// only the last wait of a cycle fails.
func (l *Locks) detectDeadlock(ctx context.Context, name sql.LockName, waiter sql.LockHolder) error {
	if !clock.SleepUnlessDone(ctx, deadlockTimeout) {
		return nil
	}
	for isWaiting := true; isWaiting; isWaiting = clock.SleepUnlessDone(ctx, lockRenewalInterval) {
		waiter.RenewalID = rand.Int64()
		if values, err := l.session.QueryInternal(txn.Position{}, releaseTimeout, sql.NewLockWait(name, waiter)); err == nil && !values[0].GetBool() {
			return sqlerr.New(sqlerr.DeadlockDetected, "deadlock detected")
		}
	}
	// After a failure the record expires.
	_, _ = l.session.QueryInternal(txn.Position{}, releaseTimeout, sql.NewLockWaitRemoval(name, l.id))
	return nil
}

package advisorylock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// expiredSession has settable clocks, and refuses each renewal.
type expiredSession struct {
	Session
	now Instant
}

func (s *expiredSession) ReadInstant() Instant { return s.now }

func (s *expiredSession) QueryInternal(txn.Position, time.Duration, ...sql.InternalCall) ([]value.Value, error) {
	return []value.Value{value.NewBool(false)}, nil
}

func newInstant(monotonic, median time.Duration) Instant {
	return Instant{time.Unix(1e9, 0).Add(monotonic), txn.Time(1e15).Add(median)}
}

func newHolder() (*Locks, *expiredSession) {
	session := &expiredSession{now: newInstant(0, 0)}
	locks := New(session, 1, 0)
	locks.holds[lockID{}] = &hold{renewedAt: session.now}
	locks.publishValidityLocked()
	return locks, session
}

func TestLeaseEndsForItsHolderByEitherClock(t *testing.T) {
	locks, session := newHolder()
	session.now = newInstant(lockValidity, lockValidity)
	require.NoError(t, locks.CheckLease())
	for _, session.now = range []Instant{newInstant(0, lockLifetime), newInstant(lockLifetime, -time.Hour)} {
		require.True(t, sqlerr.HasCode(locks.CheckLease(), sqlerr.HomeUnavailable), session.now)
	}
}

func TestRefusedRenewalEndsTheLease(t *testing.T) {
	locks, _ := newHolder()
	require.False(t, locks.renewHolds(locks.listHolds()))
	require.True(t, sqlerr.HasCode(locks.CheckLease(), sqlerr.HomeUnavailable))
}

func TestHoldExpiresOnlyByBothClocks(t *testing.T) {
	var watcher ExpiryWatcher
	sweep := func(monotonic, median time.Duration) []sql.LockHolder {
		defer watcher.FinishSweep()
		return watcher.ObserveLock(row.Row{}.AppendInt(1).AppendInt(2).AppendInt(1).AppendInt(9), newInstant(monotonic, median))
	}
	require.Empty(t, sweep(0, 0))
	require.Empty(t, sweep(time.Second, time.Hour))
	require.Empty(t, sweep(time.Hour, time.Second))
	require.Empty(t, sweep(time.Hour, -time.Hour))
	require.Len(t, sweep(time.Hour, lockLifetime-time.Hour), 1)
}

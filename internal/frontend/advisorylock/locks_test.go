package advisorylock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// refusingSession records the arguments of an acquisition, and refuses it.
type refusingSession struct {
	Session
	arguments []value.Value
}

func (s *refusingSession) RunSideEffect(_ txn.Home, call sql.InternalCall) ([]value.Value, error) {
	s.arguments = call.Arguments
	return []value.Value{value.NewBool(false)}, nil
}

func (s *refusingSession) ReadInstant() Instant { return Instant{} }

func listLoggedArguments(t *testing.T, key ...value.Value) []value.Value {
	session := &refusingSession{}
	_, _, err := New(session, 1, 0).RunFunction("pg_try_advisory_lock", key)
	require.NoError(t, err)
	return session.arguments
}

func TestAcquisitionLogsNoPlainKey(t *testing.T) {
	phone := value.NewInt(491701234567)
	require.NotContains(t, listLoggedArguments(t, phone), phone)
	require.Equal(t, listLoggedArguments(t, phone)[:2], listLoggedArguments(t, phone)[:2])
	require.NotEqual(t, listLoggedArguments(t, value.NewInt(7))[:2], listLoggedArguments(t, value.NewInt(0), value.NewInt(7))[:2])
}

func TestAcquisitionExpiresNoHoldByItsOwnClock(t *testing.T) {
	const nowIndex = 3
	require.Zero(t, listLoggedArguments(t, value.NewInt(7))[nowIndex].GetInt())
}

func TestHoldExpiresOnlyAfterItWasSeenUnrenewedForItsLifetime(t *testing.T) {
	var watcher ExpiryWatcher
	start := time.Now()
	sweep := func(renewalID int64, elapsed time.Duration) []sql.LockHolder {
		defer watcher.FinishSweep()
		return watcher.ObserveLock(row.Row{}.AppendInt(1).AppendInt(2).AppendInt(1).AppendInt(renewalID), Instant{start.Add(elapsed), txn.Time(0).Add(elapsed)})
	}
	require.Empty(t, sweep(9, 0))
	require.Empty(t, sweep(9, lockLifetime-time.Millisecond))
	require.Empty(t, sweep(8, lockLifetime))
	require.Empty(t, sweep(8, 2*lockLifetime-time.Millisecond))
	expected := sql.LockHolder{Session: 1, Ticket: 2, IsExclusive: true, RenewalID: 8}
	require.Equal(t, []sql.LockHolder{expected}, sweep(8, 2*lockLifetime))
	require.Len(t, watcher.sightings, 1)
}

package repository

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// The clock is simulated, so a duration is the number of consecutive requests.
func TestLongLedgerTakesFewConsecutiveRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, latency = 2000, 20 * time.Millisecond
		f := newFaultFixture(t)
		writer := f.startProcess("owner", nil)
		for i := range txn.Time(batchCount) {
			require.NoError(t, writer.appendAsOwner(func(*state) (*batch, error) { return &batch{SettledThrough: i + 1}, nil }))
		}
		delay := latency
		r := f.startProcess("owner", func(string) error {
			time.Sleep(delay)
			return nil
		})
		startedAt := time.Now()
		require.NoError(t, r.Refresh())
		require.Equal(t, writer.GetLastNumber(), r.GetLastNumber())
		require.NotZero(t, r.CountBacklogBatches())
		require.NoError(t, r.CreateBackup("second", "second"))
		require.Less(t, int(time.Since(startedAt)/latency), batchCount/5)

		backlogCount := r.CountBacklogBatches()
		require.NoError(t, eraseAndPurge(r))
		require.Equal(t, backlogCount, r.CountBacklogBatches())

		delay, startedAt = 500*time.Millisecond, time.Now()
		require.NoError(t, r.CreateBackup("third", "third"))
		require.Less(t, time.Since(startedAt), 3*maxVerificationTime)
	})
}

package raftlog

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filesync/filesynctest"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The public or the personal sync of a Job fails, within a segment or at the start of one. The restarted
// replica acknowledges the entries that it recovers, so they must survive a reboot.
func TestEntryRecoveredAfterAFailedSyncIsDurable(t *testing.T) {
	for _, now := range []txn.Time{startTime, startTime.Add(time.Minute)} {
		for successCount := range 2 {
			fs := filesynctest.NewPageCacheFS()
			store := openStore(t, fs)
			appendEntry(store.logs[0], "public", "personal")
			fs.ScheduleFailure(successCount)
			require.ErrorIs(t, store.TakeJob(now).Run(), syscall.EIO)
			require.NoError(t, store.Close())

			for range 2 {
				store = openStore(t, fs)
				require.EqualValues(t, 1, store.logs[0].getLastIndex())
				entry, err := store.logs[0].readEntry(1)
				require.NoError(t, err)
				require.Equal(t, Entry{Index: 1, Term: 1, Public: []byte("public"), Personal: []byte("personal")}, splitEntry(entry))
				require.NoError(t, store.Close())
				require.NoError(t, fs.DropCache())
			}
		}
	}
}

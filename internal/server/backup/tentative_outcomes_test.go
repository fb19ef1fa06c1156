package backup

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/archive/archivetest"
)

func TestRestoreWaitsForTheOutcomesOfErasuresInFlight(t *testing.T) {
	for name, isOutcomeLost := range map[string]bool{"known": false, "unknown": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const commitTimeout = 20 * time.Second
				b, startedAt := createTestBackup(t), time.Now()
				newEntry := func(kind archive.EntryKind, attemptNumber int, id string) archive.Erasure {
					return archive.Erasure{
						Kind: kind, Position: txn.Position{Time: executor.ReadClock().Add(commitTimeout)},
						Transaction: txn.ID{Origin: 1, Serial: uint64(id[0])}, AttemptNumber: attemptNumber, Row: encodeErasureRow(20, id),
					}
				}
				var writer sync.WaitGroup
				defer writer.Wait()
				writer.Go(func() {
					time.Sleep(time.Second)
					committed := archive.Erasure{Position: txn.Position{Era: 1000, Time: executor.ReadClock()}, Row: encodeErasureRow(20, "2")}
					// Call 4 starts after the restore has read the ledger.
					entries := []archive.Erasure{newEntry(archive.Cancellation, 2, "1"), committed, newEntry(archive.Cancellation, 2, "2"), newEntry(archive.Tentative, 1, "4")}
					if !isOutcomeLost {
						entries = append(entries, newEntry(archive.Cancellation, 2, "3"))
					}
					archivetest.WriteLedgerFile(t, b.path, entries)
				})
				keys := listRestoreErasures(t, b, newEntry(archive.Tentative, 1, "1"), newEntry(archive.Tentative, 1, "2"), newEntry(archive.Tentative, 1, "3"))
				expected := []txn.Key{txn.NewKey(0, tableID).AppendInt(2)}
				if isOutcomeLost {
					expected = append(expected, txn.NewKey(0, tableID).AppendInt(3))
				}
				require.ElementsMatch(t, expected, keys)
				require.Equal(t, isOutcomeLost, time.Since(startedAt) > commitTimeout)
			})
		})
	}
}

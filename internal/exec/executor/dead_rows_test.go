package executor

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// scannedRowCount is the rows that precede the personal ones. With one key a page, a deletion needs 25 s for them.
const scannedRowCount = 2000

// newCopiedZone returns a zone at the end of phase Copying, and the IDs of the moving rows of personalRelation.
func newCopiedZone(t *testing.T) (z *droppingZone, movedIDs []int64) {
	z = newZoneWithValues(t, func(config *Config) {
		config.MovePageKeyCount = 1
		config.Evaluate = func(_ *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
			if err := store.Erase(txn.NewPrefixSpan(program)); err != nil {
				return nil, false, err
			}
			return nil, true, store.Put(program, row.Row{}.AppendInt(0))
		}
	})
	z.initial.config.Storage.(*storagetest.Memory).WriteCheckpoint(storage.Checkpoint{Rows: buildRows(0, txn.FirstUserRelationID, 0, scannedRowCount)})
	z.startCopying()
	for z.added.moves.GetCompletedVersion() == 0 {
		z.advanceWithCheckpoints(time.Second)
	}
	return z, z.listIDsWithValues(z.added, personalRelation)
}

// eraseRows returns a seal that follows the erasure of the rows of personalRelation with ids.
func (z *droppingZone) eraseRows(ids ...int64) txn.Seal {
	for _, id := range ids {
		key := txn.NewKey(0, personalRelation).AppendInt(id)
		record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: uint64(id + 1)}, Homes: txn.NewHomeSet(0)}, Program: key}
		record.Footprint.Spans = []txn.SpanAccess{{Span: txn.NewPrefixSpan(key), Mode: txn.Write}}
		z.advance(100*time.Millisecond, moveKinds, txn.Entry{Record: record.Encode()})
	}
	return z.seal
}

// advanceUntilPurged returns the rows that the scan of the initial node has deleted by the time that it has purged erasure.
func (z *droppingZone) advanceUntilPurged(erasure txn.Seal, erasedIDs []int64) (deletedRowCount int) {
	for second := 0; !z.isPurged(z.initial, erasure); second++ {
		require.Less(z.t, second, 120)
		z.advanceWithCheckpoints(time.Second)
	}
	require.NotEmpty(z.t, z.listIDsWithValues(z.initial, personalRelation))
	for _, id := range erasedIDs {
		require.NotContains(z.t, z.listIDsWithValues(z.initial, personalRelation), id)
	}
	return int(z.initial.moves.Counters.DeletedRowCount)
}

func TestOldOwnerPurgesAnErasureAheadOfItsScan(t *testing.T) {
	for name, isDeleting := range map[string]bool{"phase Deleting": true, "an early deletion": false} {
		t.Run(name, func(t *testing.T) {
			z, movedIDs := newCopiedZone(t)
			z.enterPhase(placement.Switched)
			z.advanceWithCheckpoints(2 * time.Second)
			erasure := z.eraseRows(movedIDs[:3]...)
			require.Len(t, z.listIDsWithValues(z.initial, personalRelation), droppedRowCount)
			if isDeleting {
				z.enterPhase(placement.Deleting)
			}
			z.advanceUntilPurged(erasure, movedIDs[:3])
			require.Less(t, z.advanceUntilPurged(z.eraseRows(movedIDs[3]), movedIDs[:4]), scannedRowCount/4)
			require.Equal(t, movedIDs[4:], z.listIDsWithValues(z.added, personalRelation))

			z.advanceWithCheckpoints(time.Minute)
			require.Len(t, z.listIDsWithValues(z.initial, personalRelation), droppedRowCount-len(movedIDs))
		})
	}
}

func TestLostListOfDeadRowsIsSentAgain(t *testing.T) {
	z, movedIDs := newCopiedZone(t)
	z.enterPhase(placement.Switched)
	z.advanceWithCheckpoints(2 * time.Second)
	erasure := z.eraseRows(movedIDs[:3]...)
	z.enterPhase(placement.Deleting)
	for round := range 8 {
		z.advance(300*time.Millisecond, []message.Kind{message.DeadRowRequest})
		if replies := z.takeMessages(message.DeadRowReply); round%2 == 1 {
			z.undelivered = slices.Concat(z.undelivered, replies, replies)
			z.advance(100*time.Millisecond, []message.Kind{message.DeadRowReply})
		}
	}
	require.Less(t, z.advanceUntilPurged(erasure, movedIDs[:3]), scannedRowCount/4)
}

func TestPurgeDoesNotWaitForTheScanAfterAnEarlyDeletion(t *testing.T) {
	z, movedIDs := newCopiedZone(t)
	z.enterPhase(placement.Switched)
	z.advanceWithCheckpoints(time.Minute)
	z.enterPhase(placement.Deleting)
	z.eraseRows(movedIDs[0])
	z.advance(time.Second, nil)
	z.writeCheckpoint(z.initial)
	require.True(t, z.isPurged(z.initial, z.seal))
	require.Len(t, z.listIDsWithValues(z.initial, personalRelation), droppedRowCount-len(movedIDs))
}

func TestPurgeWaitsForTheScanAfterASwitchAtVersion4(t *testing.T) {
	z, movedIDs := newCopiedZone(t)
	defer clusterversion.OverrideActive(4)()
	z.enterPhase(placement.Switched)
	z.advanceWithCheckpoints(2 * time.Second)
	z.enterPhase(placement.Deleting)
	require.Greater(t, z.advanceUntilPurged(z.eraseRows(movedIDs[0]), movedIDs[:1]), scannedRowCount/4)
}

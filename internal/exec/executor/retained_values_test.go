package executor

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

const retainedCanary = "retained-canary"

// newZoneWithValues returns a zone at cluster version 5 in which each row of the two personal relations has retainedCanary.
func newZoneWithValues(t *testing.T, configure ...func(*Config)) *droppingZone {
	t.Cleanup(clusterversion.OverrideActive(5))
	z := newDroppingZone(t, configure...)
	rows := slices.Concat(buildRows(0, personalRelation, 0, droppedRowCount), buildRows(0, liveRelation, 0, droppedRowCount))
	for i := range rows {
		reference := txn.Reference{Owner: txn.ID{Origin: 1, Serial: uint64(i + 1)}}
		rows[i].Row, rows[i].Personal = rows[i].Row.AppendReference(reference), rows[i].Personal.Append(reference, []byte(retainedCanary))
	}
	z.initial.config.Storage.(*storagetest.Memory).WriteCheckpoint(storage.Checkpoint{Rows: rows})
	z.advanceWithCheckpoints(time.Second)
	return z
}

// buildScanFootprint reads all of personalRelation, and writes one row.
func buildScanFootprint(written txn.RelationID, id int64) txn.Footprint {
	return txn.Footprint{
		Keys:  []txn.KeyAccess{{Key: txn.NewKey(0, written).AppendInt(id).AppendInt(1), Mode: txn.Write}},
		Spans: []txn.SpanAccess{{Span: getRelationSpan(0, personalRelation), Mode: txn.Read}},
	}
}

func (z *droppingZone) listIDsWithValues(x *Executor, relation txn.RelationID) (ids []int64) {
	store := x.config.Storage.(*storagetest.Memory)
	require.NoError(z.t, store.Scan(getRelationSpan(0, relation), false, true, func(stored storage.KeyVersion) bool {
		var id row.Field
		if stored.Row.DecodeNext(&id); bytes.Contains(stored.Personal, []byte(retainedCanary)) {
			ids = append(ids, id.Int)
		}
		return true
	}))
	return ids
}

func TestDroppedRowsInDoubtKeepOnlyTheValuesThatMayBeCopied(t *testing.T) {
	for name, test := range map[string]struct {
		written          txn.RelationID
		expectedIDs      []int64
		isPurgeCompleted bool
	}{
		"shared table": {firstSharedRelation, nil, true}, "live personal table": {liveRelation, []int64{5}, false},
		"system relation": {txn.FirstUserRelationID - 1, nil, true}, "dropped table": {personalRelation, []int64{5}, false},
	} {
		t.Run("the transaction writes a "+name, func(t *testing.T) {
			z := newZoneWithValues(t)
			z.leaveInDoubt(buildScanFootprint(test.written, 5))
			z.dropRelation(personalRelation)
			z.advanceWithCheckpoints(snapshotTimeout - time.Second)
			require.Len(t, z.listIDsWithValues(z.initial, personalRelation), droppedRowCount)
			for range 5 {
				require.False(t, z.isPurged(z.initial, z.seal) && z.listIDsWithValues(z.initial, personalRelation) != nil)
				z.advanceWithCheckpoints(time.Second)
			}
			require.Equal(t, test.expectedIDs, z.listIDsWithValues(z.initial, personalRelation))
			require.Equal(t, test.isPurgeCompleted, z.isPurged(z.initial, z.seal))
			require.Equal(t, droppedRowCount, z.countStoredRows(z.initial, personalRelation), "the replay needs the rows")
			require.Len(t, z.listIDsWithValues(z.initial, liveRelation), droppedRowCount)

			z.silentHomes = 0
			z.advanceWithCheckpoints(2 * time.Second)
			require.Zero(t, z.countStoredRows(z.initial, personalRelation))
			require.True(t, z.isPurged(z.initial, z.seal))
		})
	}
}

func TestRetainedRowsKeepTheirValuesBeforeTheFinalization(t *testing.T) {
	z := newZoneWithValues(t)
	defer clusterversion.OverrideActive(4)()
	z.leaveInDoubt(buildScanFootprint(firstSharedRelation, 5))
	z.dropRelation(personalRelation)
	z.advanceWithCheckpoints(2 * snapshotTimeout)
	require.Len(t, z.listIDsWithValues(z.initial, personalRelation), droppedRowCount)
	require.False(t, z.isPurged(z.initial, z.seal))
}

func TestOldOwnerKeepsOnlyTheValuesThatATransactionInDoubtMayCopy(t *testing.T) {
	var keptIDs, movedIDs []int64
	for id := range int64(droppedRowCount) {
		if placement.NewModuloOwners(2)[txn.NewKey(0, personalRelation).AppendInt(id).GetBucket()] == 0 {
			keptIDs = append(keptIDs, id)
		} else {
			movedIDs = append(movedIDs, id)
		}
	}
	for name, written := range map[string]txn.RelationID{"shared": firstSharedRelation, "personal": liveRelation} {
		t.Run("the transaction writes a "+name+" table", func(t *testing.T) {
			z := newZoneWithValues(t)
			z.startCopying()
			z.advanceWithCheckpoints(time.Second)
			z.leaveInDoubt(buildScanFootprint(written, movedIDs[0]))
			z.enterPhase(placement.Switched)
			z.advanceWithCheckpoints(snapshotTimeout + 5*time.Second)
			expectedIDs := keptIDs
			if written == liveRelation {
				expectedIDs = append(slices.Clone(keptIDs), movedIDs[0])
			}
			require.ElementsMatch(t, expectedIDs, z.listIDsWithValues(z.initial, personalRelation))
			require.Equal(t, droppedRowCount, z.countStoredRows(z.initial, personalRelation), "the replay needs the rows")
			require.Equal(t, movedIDs, z.listIDsWithValues(z.added, personalRelation))
			require.Equal(t, written != liveRelation, z.initial.GetPurgePoint().Covers(z.seal.GetLastPosition()))
		})
	}
}

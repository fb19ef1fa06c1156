package executor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

const (
	// The relations from firstSharedRelation on have no personal values.
	personalRelation, liveRelation, firstSharedRelation = txn.FirstUserRelationID + 1, txn.FirstUserRelationID + 2, txn.FirstUserRelationID + 100

	droppedRowCount = 64
	snapshotTimeout = 8 * time.Second
)

// droppingZone is a growingZone with a catalog, whose initial node stores rows of each named relation.
type droppingZone struct {
	*growingZone
	// dropEras holds the era in which each relation was dropped.
	dropEras       map[txn.RelationID]txn.Era
	oldestSnapshot txn.Time
}

func newDroppingZone(t *testing.T, configure ...func(*Config)) *droppingZone {
	z := &droppingZone{dropEras: map[txn.RelationID]txn.Era{}}
	eraKey := txn.NewKey(txn.Global, 1)
	z.growingZone = newGrowingZone(t, func(config *Config) {
		config.MoveAbsenceTimeout, config.FindOldestSnapshot = snapshotTimeout, func() txn.Time { return z.oldestSnapshot }
		config.Evaluate = func(_ *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
			return nil, true, store.Put(eraKey, row.Row{}.AppendInt(int64(program[0])))
		}
		config.ListRelations = func(global *globallog.Snapshot) (*Relations, error) {
			var era row.Field
			stored, err := global.Get(eraKey, 0)
			stored.DecodeNext(&era)
			relations := &Relations{}
			for relation := range 2 * firstSharedRelation {
				if dropEra, isDropped := z.dropEras[relation]; isDropped && int64(dropEra) <= era.Int {
					relations.Dropped = append(relations.Dropped, relation)
				} else if relation >= firstSharedRelation {
					relations.Shared = append(relations.Shared, relation)
				}
			}
			return relations, err
		}
		for _, apply := range configure {
			apply(config)
		}
	})
	rows := slices.Concat(buildRows(0, personalRelation, 0, droppedRowCount), buildRows(0, liveRelation, 0, droppedRowCount), buildRows(0, firstSharedRelation, 0, droppedRowCount))
	z.initial.config.Storage.(*storagetest.Memory).WriteCheckpoint(storage.Checkpoint{Rows: rows})
	return z
}

func (z *droppingZone) dropRelation(relation txn.RelationID) {
	z.dropEras[relation] = z.seal.Era + 1
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: uint64(z.seal.Era)}, Homes: txn.NewHomeSet(txn.Global)}, Program: []byte{byte(z.seal.Era + 1)}}
	z.openEra(txn.Entry{Record: record.Encode()})
}

// advanceWithCheckpoints lets each node take a checkpoint in each second of duration.
func (z *droppingZone) advanceWithCheckpoints(duration time.Duration) {
	for range duration / time.Second {
		z.advance(time.Second, moveKinds)
		for _, x := range z.listStartedNodes() {
			z.writeCheckpoint(x)
		}
	}
}

func (z *droppingZone) leaveReaderInDoubt(key txn.Key) {
	z.leaveInDoubt(txn.Footprint{Keys: []txn.KeyAccess{{Key: key, Mode: txn.Read}}})
}

// leaveInDoubt appends a cross-border transaction that the log of its other home does not certify.
func (z *droppingZone) leaveInDoubt(footprint txn.Footprint) {
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: 1000}, Homes: txn.NewHomeSet(0, 1), View: txn.InitialView}}
	record.Position = txn.NewCrossBorderPosition(txn.Seal{Era: z.seal.Era, Time: z.seal.Time + 1}, record.ID)
	record.Footprint = footprint
	z.silentHomes = txn.NewHomeSet(1)
	z.advance(time.Second, nil, txn.Entry{Record: record.Encode()})
	require.Positive(z.t, z.initial.GetStatistics().PendingCount)
}

func (z *droppingZone) countStoredRows(x *Executor, relation txn.RelationID) (count int) {
	require.NoError(z.t, x.config.Storage.Scan(getRelationSpan(0, relation), false, false, func(storage.KeyVersion) bool {
		count++
		return true
	}))
	return count
}

func (z *droppingZone) isPurged(x *Executor, erasure txn.Seal) bool {
	return x.GetDroppedPurgePoint().Covers(erasure.GetLastPosition())
}

func TestFrequentDropsDoNotStopThePurgePoint(t *testing.T) {
	for name, test := range map[string]struct {
		firstRelation txn.RelationID
		dropCount     int
	}{"personal": {liveRelation + 1, 8}, "shared": {firstSharedRelation, 1}} {
		t.Run(name, func(t *testing.T) {
			z := newDroppingZone(t)
			z.dropRelation(test.firstRelation)
			z.advance(100*time.Millisecond, nil)
			erasure := z.seal
			for i := range test.dropCount {
				z.dropRelation(test.firstRelation + 1 + txn.RelationID(i))
				z.advanceWithCheckpoints(time.Second)
			}
			require.True(t, z.isPurged(z.initial, erasure))
			require.Equal(t, name == "shared", z.isPurged(z.initial, z.seal), "only a personal relation that has rows holds back later erasures")
		})
	}
}

func TestTransactionInDoubtRetainsOnlyTheDroppedRowsThatItDeclares(t *testing.T) {
	for name, test := range map[string]struct {
		declared                                         txn.RelationID
		expectedPersonalRowCount, expectedSharedRowCount int
	}{"another table": {liveRelation, 0, 0}, "a shared table": {firstSharedRelation, 0, 1}, "the personal table": {personalRelation, 1, 0}} {
		t.Run(name, func(t *testing.T) {
			z := newDroppingZone(t)
			z.advanceWithCheckpoints(time.Second)
			z.leaveReaderInDoubt(txn.NewKey(0, test.declared).AppendInt(5))
			earlierErasure := z.seal
			z.dropRelation(personalRelation)
			z.dropRelation(firstSharedRelation)
			z.advanceWithCheckpoints(snapshotTimeout + time.Second)
			require.Equal(t, test.expectedPersonalRowCount, z.countStoredRows(z.initial, personalRelation))
			require.Equal(t, droppedRowCount, z.countStoredRows(z.initial, firstSharedRelation), "a stale read may need it")
			require.Equal(t, test.expectedPersonalRowCount == 0, z.isPurged(z.initial, z.seal))
			require.True(t, z.isPurged(z.initial, earlierErasure))
			z.advanceWithCheckpoints(time.Minute)
			require.Equal(t, test.expectedSharedRowCount, z.countStoredRows(z.initial, firstSharedRelation))

			z.silentHomes = 0
			z.advanceWithCheckpoints(time.Second)
			require.Zero(t, z.countStoredRows(z.initial, personalRelation)+z.countStoredRows(z.initial, firstSharedRelation))
			require.Equal(t, droppedRowCount, z.countStoredRows(z.initial, liveRelation))
			require.True(t, z.isPurged(z.initial, z.seal))
		})
	}
}

func TestOpenSnapshotKeepsOnlySharedDroppedRowsPastTheTimeout(t *testing.T) {
	z := newDroppingZone(t)
	z.advanceWithCheckpoints(time.Second)
	z.oldestSnapshot = z.seal.Time
	z.dropRelation(personalRelation)
	z.dropRelation(firstSharedRelation)
	z.advanceWithCheckpoints(snapshotTimeout - time.Second)
	require.Equal(t, droppedRowCount, z.countStoredRows(z.initial, personalRelation))
	require.False(t, z.isPurged(z.initial, z.seal))
	z.advanceWithCheckpoints(2 * time.Second)
	require.Zero(t, z.countStoredRows(z.initial, personalRelation))
	require.True(t, z.isPurged(z.initial, z.seal))
	require.Equal(t, droppedRowCount, z.countStoredRows(z.initial, firstSharedRelation))
}

func TestNewOwnerStoresNoCopiedRowOfARelationThatItHasDeleted(t *testing.T) {
	z := newDroppingZone(t)
	z.startCopying()
	z.dropRelation(personalRelation)
	z.advance(snapshotTimeout+time.Second, nil)
	z.writeCheckpoint(z.added)
	z.advance(5*time.Second, moveKinds)
	z.writeCheckpoint(z.added)
	require.Positive(t, z.countStoredRows(z.added, liveRelation))
	require.Zero(t, z.countStoredRows(z.added, personalRelation))
}

// The new owner executes the transactions between the switch and the drop. It copies their rows again if it restarts.
func TestOldOwnerKeepsDroppedRowsWhileTheNewOwnerMayRequestThem(t *testing.T) {
	z := newDroppingZone(t)
	z.startCopying()
	z.advanceWithCheckpoints(time.Second)
	z.enterPhase(placement.Switched)
	z.dropRelation(firstSharedRelation)
	z.advance(15*time.Second, nil)
	z.writeCheckpoint(z.initial)
	require.Equal(t, droppedRowCount, z.countStoredRows(z.initial, firstSharedRelation))
	z.advanceWithCheckpoints(snapshotTimeout)
	require.Zero(t, z.countStoredRows(z.initial, firstSharedRelation))
}

func TestOpenSnapshotDoesNotDelayTheOldOwnersDeletion(t *testing.T) {
	z := newDroppingZone(t)
	z.startCopying()
	z.advanceWithCheckpoints(time.Second)
	z.oldestSnapshot = z.seal.Time
	z.enterPhase(placement.Switched)
	z.advanceWithCheckpoints(snapshotTimeout + 3*time.Second)
	require.Equal(t, droppedRowCount, z.countStoredRows(z.initial, liveRelation)+z.countStoredRows(z.added, liveRelation))
	require.True(t, z.initial.GetPurgePoint().Covers(z.seal.GetLastPosition()))
}

func TestDroppedRowGuardOutlastsABootstrap(t *testing.T) {
	z := newDroppingZone(t)
	z.added.SetDroppedRowGuard(func(*globallog.Snapshot, txn.Home, txn.Seal) bool { return true })
	z.startCopying()
	z.advanceWithCheckpoints(time.Second)
	z.dropRelation(personalRelation)
	z.advanceWithCheckpoints(snapshotTimeout + time.Second)
	require.Positive(t, z.countStoredRows(z.added, personalRelation))
	require.False(t, z.isPurged(z.added, z.seal))
}

func TestRestartDoesNotRenewTheAgeOfADrop(t *testing.T) {
	for _, version := range []clusterversion.Version{4, 5} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			defer clusterversion.OverrideActive(version)()
			z := newDroppingZone(t)
			x := z.initial
			var guardedStart txn.Seal
			x.SetDroppedRowGuard(func(_ *globallog.Snapshot, home txn.Home, start txn.Seal) bool {
				if home == 0 {
					guardedStart = start
				}
				return true
			})
			z.advanceWithCheckpoints(time.Second)
			z.dropRelation(personalRelation)
			expectedStart := z.seal
			z.advanceWithCheckpoints(time.Second)
			z.openEra()
			if version < 5 {
				// A checkpoint of this version has only the history, which will forget the era of the drop.
				expectedStart = z.seal
			}
			z.advance(shard.MaxSnapshotAge+2*time.Second, nil)
			require.Equal(t, z.seal.Era, x.history.GetOldestEra())
			for range 2 {
				built, err := x.TakeCheckpoint().Build()
				require.NoError(t, err)
				require.NoError(t, x.Reload(z.seal.Time, built.State, built.PersonalState))
				guardedStart = txn.Seal{}
				x.checkpoints.queueDroppedRelations()
				require.Equal(t, expectedStart, guardedStart)
				require.Len(t, x.checkpoints.dropped.unpurged, 1)
			}
		})
	}
}

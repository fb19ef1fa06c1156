package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// newRestartedSource returns the source of a read whose seals were loaded in era 10, and whose second
// execution has the global rows of era 11.
func newRestartedSource(mode shard.ReadMode) *source {
	return &source{
		session: newSession(&Gateway{}, &Settings{}),
		era:     &eraState{number: 11},
		snapshot: &snapshot{
			mode: mode, seals: []txn.Seal{{Era: 10, Time: 100}, {Era: 10, Time: 90}}, sealed: txn.NewHomeSet(0, 1),
		},
	}
}

func TestSnapshotIsInTheEraOfItsGlobalRows(t *testing.T) {
	src := newRestartedSource(shard.ReadWaiting)
	src.session.gateway.newestEra.Store(&eraState{number: 10})
	for _, home := range []txn.Home{txn.Global, 0, 1} {
		require.NoError(t, src.coverHome(home))
		require.Equal(t, txn.Era(11), src.snapshot.position.Era)
	}

	src = newRestartedSource(shard.ReadWithoutWaiting)
	require.ErrorIs(t, src.coverHome(txn.Global), errRestart)
	require.Equal(t, txn.Era(10), src.snapshot.ceiling.Era)
}

func TestCollectedSnapshotIsReplacedUnlessItIsOldOrFixed(t *testing.T) {
	position := txn.Position{Era: 1, Time: 1}
	near, far := txn.Position{Era: 1, Time: 2}, txn.Position{Era: 1, Time: position.Time.Add(2 * shard.MaxSnapshotAge)}

	stale := snapshot{position: position, ceiling: position, mode: shard.ReadWithoutWaiting}
	require.Equal(t, newSnapshotTooOldError(), stale.replaceTooOld(far))
	require.ErrorIs(t, stale.replaceTooOld(near), errRestart)
	require.Equal(t, snapshot{position: position, floor: near, mode: shard.ReadWaiting}, stale)
	require.ErrorIs(t, (&snapshot{position: position}).replaceTooOld(far), errRestart)
	require.Equal(t, newSnapshotTooOldError(), (&snapshot{position: position, isFixed: true}).replaceTooOld(near))
}

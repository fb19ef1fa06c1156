package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/storage"
)

// The large relation 1 has been rewritten. Only the small relation 2 relates two checkpoints of one cluster.
func TestUnchangedRowsRelateTwoCheckpoints(t *testing.T) {
	readFingerprints := func(writeTimes ...txn.Time) []uint64 {
		var checkpoint storage.Checkpoint
		for i, rowCount := range []int64{2 * maxSampledRowCount, 1} {
			for id := range rowCount {
				version := storage.Version{Position: txn.Position{Era: 1, Time: writeTimes[i]}, Row: row.Row{}.AppendString("value")}
				checkpoint.Rows = append(checkpoint.Rows, storage.KeyVersion{Key: txn.NewKey(0, txn.RelationID(i+1)).AppendInt(id), Version: version})
			}
		}
		directory := t.TempDir()
		store, err := storage.Open(storage.Options{Directory: directory})
		require.NoError(t, err)
		require.NoError(t, store.WriteCheckpoint(checkpoint))
		require.NoError(t, store.Close())
		fingerprints, err := (&host{cluster: &config.Cluster{}, topology: placement.NewUniformTopology([]string{"eu"}, 1, 1)}).readCheckpointFingerprints(directory)
		require.NoError(t, err)
		return fingerprints
	}
	current := readFingerprints(300, 200)
	isInCurrent := func(fingerprint uint64) bool { return slices.Contains(current, fingerprint) }
	require.True(t, slices.ContainsFunc(readFingerprints(100, 200), isInCurrent))
	require.False(t, slices.ContainsFunc(readFingerprints(100, 201), isInCurrent), "equal rows of another cluster have other positions")
}

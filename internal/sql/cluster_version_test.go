package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// An earlier release executes the finalization like any other, and must learn of it before it executes anything in the new era.
func TestUnsupportedClusterVersionIsReportedAndRefused(t *testing.T) {
	d := newTestDatabaseAt(t, clusterversion.First)
	d.isInternal = true
	var adopted clusterversion.Version
	d.gateway.AdoptClusterVersion = func(version clusterversion.Version) { adopted = version }
	d.mustExecute("CALL domicile.raise_cluster_version($1)", "3")
	require.Equal(t, clusterversion.First, d.loadCatalog().ClusterVersion)
	d.mustExecute("CALL domicile.raise_cluster_version($1)", "200")
	_, err := d.gateway.LoadCatalog(d.store)
	require.ErrorContains(t, err, "the catalog has cluster version 200")
	require.EqualValues(t, 200, adopted)
}

func TestClusterVersionStaysDuringARestoreOrAStagedChange(t *testing.T) {
	d := newTestDatabaseAt(t, clusterversion.First)
	restoring, staged := catalog.NewEmpty(), catalog.NewEmpty()
	restoring.RestoreID, staged.Stage = "id", &catalog.Stage{}
	require.True(t, sqlerr.HasCode(restoring.RaiseClusterVersion(d.store, 200), sqlerr.ObjectNotInPrerequisiteState))
	require.True(t, catalog.IsLockedError(staged.RaiseClusterVersion(d.store, 200)))
	require.Equal(t, clusterversion.First, d.loadCatalog().ClusterVersion)
}

func TestProgramOfAnEarlierClusterVersionIsStale(t *testing.T) {
	d := newTestDatabaseAt(t, clusterversion.First)
	earlier, later := catalog.NewEmpty(), catalog.NewEmpty()
	later.ClusterVersion++
	run := d.startTransaction("SELECT 1", Reconnaissance)
	program, prepared := run.EncodeProgram(run.calls), run.calls[0].Prepared
	require.True(t, prepared.IsCurrent(earlier) && !prepared.IsCurrent(later) && prepared.IsOutdatedByUpgrade(later))
	_, commit, err := d.replica.Replay(earlier, d.store, program, false)
	require.True(t, commit, err)
	_, _, err = d.replica.Replay(later, d.store, program, false)
	require.ErrorIs(t, err, kv.ErrStaleGuess)

	// A replica caches statements by descriptor. If both versions shared one, every repetition would be stale too.
	recompiled, err := d.gateway.Prepare(later, prepared.Statement, nil)
	require.NoError(t, err)
	require.NotEqual(t, prepared.compiled.descriptor, recompiled.compiled.descriptor)
	call, err := run.calls[0].Rebind(recompiled)
	require.NoError(t, err)
	require.EqualValues(t, later.ClusterVersion, run.EncodeProgram([]*Call{call})[0])
}

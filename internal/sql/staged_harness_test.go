package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const testStageID = 7

// buildStage returns the change of the DDL that run has executed.
func (d *testDatabase) buildStage(run *dryRun) *catalog.Stage {
	require.NoError(d.t, run.err)
	stage := &catalog.Stage{ID: testStageID, Home: d.home, BaseVersion: d.loadCatalog().Version}
	for _, access := range run.store.Accesses {
		if key := access.Span.Start; access.Mode == txn.Write {
			stored, err := run.store.Get(key, 0)
			require.NoError(d.t, err)
			stage.Writes = append(stage.Writes, workspace.Write{Key: key, Row: stored})
		}
	}
	return stage
}

func (d *testDatabase) stageChange(stage *catalog.Stage) {
	call, err := NewStaging(stage)
	require.NoError(d.t, err)
	require.Equal(d.t, "CALL", d.executeInternal(call))
}

// newStagedDatabase returns a database that has run each of the transactions in setup, and has then staged migration.
func newStagedDatabase(t *testing.T, migration string, setup ...string) *testDatabase {
	return newStagedDatabaseAt(t, clusterversion.Max, migration, setup...)
}

func newStagedDatabaseAt(t *testing.T, version clusterversion.Version, migration string, setup ...string) *testDatabase {
	d := newTestDatabaseAt(t, version)
	for _, script := range setup {
		d.mustExecute(script)
	}
	d.stageChange(d.buildStage(d.startTransaction(migration, Reconnaissance)))
	return d
}

// publishStage does the pending work of the gateway's home, which must fit one step for each table, and publishes the change.
func (d *testDatabase) publishStage() {
	role := d.role
	d.role = ""
	defer func() { d.role = role }()
	for range d.loadCatalog().Stage.Next.ListPendingTables() {
		require.NotContains(d.t, d.executeInternal(NewStageStep(testStageID, d.home)), "ERROR")
	}
	require.Equal(d.t, "CALL", d.executeInternal(NewStageFinish(testStageID, StageDone)))
}

func (d *testDatabase) discardStage() {
	require.Equal(d.t, "CALL", d.executeInternal(NewStageFinish(testStageID, StageFailed)))
}

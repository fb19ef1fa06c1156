package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func (d *testDatabase) registerBackupWithState(state int64, startedAt txn.Time) {
	registration := row.Row{}.AppendString("week").AppendString("id").AppendInt(0).AppendInt(0).AppendInt(state)
	require.NoError(d.t, d.store.Put(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString("week"), catalog.AppendBackupSummary(registration, startedAt, nil)))
}

func TestDeletionRecordsOnlyAHolderThatPrecedesItsGeneration(t *testing.T) {
	for _, testCase := range []struct {
		version       clusterversion.Version
		state         int64
		expectedCount int
	}{{4, catalog.ContinuousBackupState, 0}, {5, 0, 0}, {5, catalog.ContinuousBackupState, 1}} {
		d := newTestDatabaseAt(t, testCase.version)
		d.mustExecute("CREATE TABLE riders (id bigint PRIMARY KEY)")
		d.mustExecute("INSERT INTO riders VALUES (1)")
		d.registerBackupWithState(testCase.state, testNow)
		d.mustExecute("ALTER TABLE riders ADD name personal.text")
		d.mustExecute("INSERT INTO riders VALUES (2)")
		d.mustExecute("DELETE FROM riders")
		// Rider 2 has a holder row.
		require.Len(t, d.listHolderRows(), 1+testCase.expectedCount, testCase)
		require.Zero(t, d.readTarget("riders", 1).Holder.Insertion)
	}
}

func TestHolderRowListsTheHoldersSinceAContinuousBackup(t *testing.T) {
	// The backup is registered by a clock that is ahead.
	const startedAt = testNow + 1e12
	for _, testCase := range []struct {
		version                       clusterversion.Version
		state                         int64
		insertionCount, expectedCount int
	}{{4, catalog.ContinuousBackupState, 3, 1}, {5, 0, 3, 1}, {5, catalog.ContinuousBackupState, 3, 3}, {5, catalog.ContinuousBackupState, 20, 9}} {
		d := newTestDatabaseAt(t, testCase.version)
		d.mustExecute("CREATE TABLE riders" + holderColumns)
		d.mustExecute("INSERT INTO riders VALUES (1, 'before the backup')")
		d.registerBackupWithState(testCase.state, startedAt)
		for range testCase.insertionCount {
			d.mustExecute("DELETE FROM riders")
			d.mustExecute("INSERT INTO riders VALUES (1, 'during the backup')")
		}
		insertions := catalog.ListInsertions(d.listHolderRows()[0].Row, 0)
		require.Len(t, insertions, testCase.expectedCount, testCase)
		require.Equal(t, d.readTarget("riders", 1).Holder.Insertion, insertions[0])
		require.Equal(t, testCase.version >= 5, insertions[0].Time == startedAt, testCase)
	}
}

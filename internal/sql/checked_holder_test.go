package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

const eraseFirstRider = "CALL domicile.erase('riders', 'eu', 1)"

func TestErasureCommitsOnlyForTheHolderOfItsDryRun(t *testing.T) {
	for version, expectedErr := range map[clusterversion.Version]error{4: nil, 5: kv.ErrStaleGuess} {
		for _, hasEarlierHolder := range []bool{false, true} {
			d := newTestDatabaseAt(t, version)
			d.mustExecute("CREATE TABLE riders" + holderColumns)
			if hasEarlierHolder {
				d.mustExecute("INSERT INTO riders VALUES (1, 'Alice')")
				d.mustExecute(deleteRider)
			}
			run := d.startTransaction(eraseFirstRider, ReconnaissanceAllBranches)
			d.mustExecute("INSERT INTO riders VALUES (1, 'canary-bob')")
			_, _, err := d.replayRun(run)
			require.ErrorIs(t, err, expectedErr, version)
			require.Equal(t, version >= 5, d.hasName("riders"), version)
		}
	}
}

func TestPendingErasureHasThePositionOfItsLastHolder(t *testing.T) {
	insertedAt := txn.Position{Era: 3, Time: 20, TieBreak: 7}
	for _, testCase := range []struct {
		version  clusterversion.Version
		script   string
		expected []txn.Position
	}{
		{4, eraseFirstRider + ";" + insertRider, nil},
		{5, eraseFirstRider + ";" + insertRider, []txn.Position{insertedAt}},
		{5, eraseFirstRider + ";" + insertRider + ";" + eraseFirstRider, []txn.Position{insertedAt, erasure.OwnPosition}},
		{5, "CALL domicile.erase('riders', 'eu', 2)", nil},
		{5, "CALL domicile.erase('riders', 'eu', 2); INSERT INTO riders VALUES (2); CALL domicile.erase('riders', 'eu', 2)", []txn.Position{{}, erasure.OwnPosition}},
	} {
		d := newTestDatabaseAt(t, testCase.version)
		d.mustExecute("CREATE TABLE riders" + holderColumns)
		d.mustExecute(insertRider)
		d.mustExecute(deleteRider)
		d.readCommittedRow = func(key txn.Key) (row.Row, txn.Position, error) {
			stored, err := d.store.Get(key, 0)
			return stored, insertedAt, err
		}
		d.mustExecute(testCase.script)
		stored, err := d.store.Get(d.listKeys(erasure.NewPendingSpan(0))[0], 0)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, erasure.DecodeRow(stored).InsertionPositions, testCase.script)
	}
}

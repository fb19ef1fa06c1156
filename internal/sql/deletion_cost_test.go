package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// Each check of the foreign key scans all 600 deleted rows.
func TestScanIsChargedForTheDeletionsOfItsTransaction(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE comments (id int PRIMARY KEY, parent_id int REFERENCES comments)")
	d.mustExecute("INSERT INTO comments SELECT id FROM generate_series(1, 600) id")
	statements, err := parser.Parse("DELETE FROM comments")
	require.NoError(t, err)
	c, transaction := d.loadCatalog(), d.gateway.NewTransaction(Environment{Role: d.role})
	call, err := d.bindStatement(transaction, c, statements[0], nil)
	require.NoError(t, err)
	// A program that has had no reconnaissance may take 65,536 steps.
	shortProgram := transaction.EncodeProgram([]*Call{call})
	recorder := workspace.NewRecorder(d.store, d.home, txn.ID{})
	_, err = transaction.Run(c, recorder, call, Reconnaissance)
	require.NoError(t, err)

	record, inputs := txn.Record{Footprint: recorder.GetAccesses().BuildFootprint()}, workspace.Inputs{}
	for _, access := range record.Footprint.Keys {
		stored, err := d.store.Get(access.Key, 0)
		require.NoError(t, err)
		inputs.Keys, inputs.SpanRows = append(inputs.Keys, workspace.KeyInput{Row: stored}), append(inputs.SpanRows, workspace.Write{Key: access.Key, Row: stored})
	}
	replayProgram := func(program []byte) error {
		var replay workspace.Replay
		replay.Reset(&record, &inputs, d.store)
		_, isCommit, err := d.replica.Replay(c, &replay, program, false)
		require.Equal(t, err == nil, isCommit)
		return err
	}
	require.ErrorIs(t, replayProgram(shortProgram), kv.ErrStaleGuess)
	require.NoError(t, replayProgram(convertToVersion2(shortProgram)))
	require.NoError(t, replayProgram(transaction.EncodeProgram([]*Call{call})))
}

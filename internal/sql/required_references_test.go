package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestRequiredReferencesPredictTheFailureOfAReplay(t *testing.T) {
	const allRows = -1
	for _, testCase := range []struct {
		query           string
		fetchedRowCount int
		canCommit       bool
	}{
		{"SELECT name FROM people WHERE id = 1", allRows, true},
		{"SELECT name FROM people WHERE id = 2", allRows, false},
		{"SELECT name FROM people", allRows, false},
		{"SELECT name FROM people", 0, true},
		{"SELECT name FROM people", 1, true},
		{"SELECT name FROM people", 2, false},
		{"SELECT upper(name) FROM people WHERE id = 1", allRows, true},
		{"SELECT upper(name) FROM people", allRows, false},
		{"SELECT a.name || b.name FROM people a, people b WHERE a.id = 1", allRows, false},
		{"INSERT INTO people VALUES ('eu', 4, 'canary-new') RETURNING name", allRows, true},
		{"UPDATE people SET name = 'canary-new' WHERE id = 2; SELECT name, upper(name) FROM people", allRows, true},
	} {
		for _, isDryRunRepeated := range []bool{false, true} {
			d := newTestDatabase(t)
			d.mustExecute("CREATE TABLE people (home region, id int, name personal.text, PRIMARY KEY (home, id))")
			d.mustExecute("INSERT INTO people VALUES ('eu', 1, 'canary-first'), ('eu', 2, 'canary-second')")
			run := d.startTransaction(testCase.query+"; INSERT INTO people VALUES ('eu', 3, 'canary-resent')", Reconnaissance)
			require.NoError(t, run.err, testCase)
			run.calls[0].Portal.IsCursor = testCase.fetchedRowCount != allRows
			for i, call := range run.calls {
				run.ExpectResult(call, run.results[i])
			}
			run.results[0].MarkFetched(testCase.fetchedRowCount, true)
			d.mustExecute("CALL domicile.erase('people', 'eu', 2)")
			if isDryRunRepeated {
				run.Restart()
				run.store = d.cloneStore(d.home)
				for _, call := range run.calls {
					run.runCall(d.loadCatalog(), call, Reconnaissance)
				}
			}

			record := &txn.Record{ReferenceOwner: run.environment.ReferenceOwner, Program: run.EncodeProgram(run.calls)}
			missing, err := DecodeDerivations(record, run.ListRequiredReferences(run.calls))
			require.NoError(t, err)
			for _, stored := range d.store.All() {
				for reference := range stored.IterateReferences() {
					delete(missing.Sources, reference)
				}
			}
			require.Equal(t, testCase.canCommit, missing.CanCommitWithoutSources(), testCase)
			_, _, err = d.replayRun(run)
			require.Equal(t, testCase.canCommit, err == nil, "%v: %v", testCase, err)
		}
	}
}

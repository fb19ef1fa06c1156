package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDroppedConstraintIsValidatedInSteps(t *testing.T) {
	for constraint, code := range map[string]string{"CHECK (n > 0)": "23514", "UNIQUE (m)": "23505", "FOREIGN KEY (n) REFERENCES t": "23503"} {
		d := newStagedDatabase(t, "ALTER TABLE t ADD CONSTRAINT rule "+constraint+"; ALTER TABLE t DROP CONSTRAINT rule",
			"CREATE TABLE t (id int PRIMARY KEY, n int, m int)", "INSERT INTO t SELECT g, g, g FROM generate_series(1, 5000) g", "INSERT INTO t VALUES (5001, 0, 1)")
		require.NotContains(t, d.executeInternal(NewStageStep(testStageID, d.home)), "ERROR")
		d.mustExecute("INSERT INTO t VALUES (-1, 1, -1)")
		require.Contains(t, d.executeScript("INSERT INTO t VALUES (-2, 0, 1)"), "ERROR", "a writer must enforce %s behind the steps", constraint)
		var output string
		for range 10 {
			output += d.executeInternal(NewStageStep(testStageID, d.home))
		}
		require.Contains(t, output, code)

		d.mustExecute("UPDATE t SET n = 1, m = 0 WHERE id = 5001")
		require.NotContains(t, d.executeInternal(NewStageStep(testStageID, d.home)), "ERROR")
		d.publishStage()
		require.Empty(t, d.loadCatalog().ListPendingWork())
		d.mustExecute("INSERT INTO t VALUES (-2, 0, 1)")
	}
}

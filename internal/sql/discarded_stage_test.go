package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

// discardAfterStep does one step of the staged change, and then discards it.
func (d *testDatabase) discardAfterStep() {
	require.NotContains(d.t, d.executeInternal(NewStageStep(testStageID, d.home)), "ERROR")
	d.discardStage()
}

func TestDiscardedChangeKeepsTheDefaultOfADroppedColumn(t *testing.T) {
	for _, migration := range []string{
		"ALTER TABLE t DROP credit, ALTER code TYPE int USING code::int",
		"ALTER TABLE t DROP credit, ADD token uuid DEFAULT gen_random_uuid()",
		"ALTER TABLE t DROP credit, ADD UNIQUE (phone)",
		"ALTER TABLE t DROP credit, ADD CONSTRAINT brief UNIQUE (phone); ALTER TABLE t DROP CONSTRAINT brief",
	} {
		for version, expected := range map[clusterversion.Version]string{4: "> NULL", 5: "> 500"} {
			d := newStagedDatabaseAt(t, version, migration, "CREATE TABLE t (id int PRIMARY KEY, code text, phone personal.text)",
				"INSERT INTO t VALUES (1, '7', 'canary-1')", "ALTER TABLE t ADD credit int NOT NULL DEFAULT 500")
			d.discardAfterStep()
			require.Contains(t, d.mustExecute("SELECT credit FROM t"), expected, "%s at version %d", migration, version)
		}
	}
}

func TestDiscardedChangeKeepsTheFieldsOfARemovedTable(t *testing.T) {
	for _, removal := range []string{"TRUNCATE t", "DROP TABLE t"} {
		for version, expected := range map[clusterversion.Version]string{4: "> f", 5: "> t"} {
			d := newStagedDatabaseAt(t, version, "CREATE UNIQUE INDEX ON t (phone); "+removal,
				"CREATE TABLE t (id int PRIMARY KEY, phone personal.text)", "INSERT INTO t VALUES (1, 'canary-1')")
			d.discardAfterStep()
			d.mustExecute("ALTER TABLE t ADD credit int NOT NULL DEFAULT -1")
			require.Contains(t, d.mustExecute("SELECT credit = -1 FROM t"), expected, "%s at version %d", removal, version)
		}
	}
}

func TestWriteWaitsForAStagedExpressionThatNeedsAStagedType(t *testing.T) {
	for _, migration := range []string{
		"CREATE TYPE state AS ENUM ('open'); ALTER TABLE t ADD CHECK (label::state = 'open')",
		"ALTER TYPE kind RENAME TO state; ALTER TABLE t ADD CHECK (label::state IS NOT NULL)",
	} {
		for version, expected := range map[clusterversion.Version]string{4: "ERROR 42704", 5: "is locked by a schema change"} {
			d := newStagedDatabaseAt(t, version, migration, "CREATE TYPE kind AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, label text)")
			require.Contains(t, d.executeScript("INSERT INTO t VALUES (1, 'open')"), expected, "%s at version %d", migration, version)
			d.publishStage()
			d.mustExecute("INSERT INTO t VALUES (1, 'open')")
		}
	}
}

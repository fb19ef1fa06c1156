package table_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// A row that a pass has not reached can get a key that the pass has left behind, so the writer must do
// the pass's work on it.
func TestRowThatChangesItsKeyDoesNotEscapePendingWork(t *testing.T) {
	d := newDatabase(t, `CREATE TABLE owners (id bigint PRIMARY KEY);
		CREATE TABLE pets (home region, id bigint, owner bigint, tag personal.text, PRIMARY KEY (home, id))`)
	require.NoError(t, d.write(eu, insertRows("pets", []any{"eu", 8, 404, nil})))
	d.executeDDL("ALTER TABLE pets ADD FOREIGN KEY (owner) REFERENCES owners")
	requireCode(t, sqlerr.ForeignKeyViolation, d.write(eu, changeRows("pets", []any{"eu", 8}, map[string]any{"id": 1})))

	d = newDatabase(t, `CREATE TABLE owners (home region, id bigint, PRIMARY KEY (home, id));
		CREATE TABLE pets (home region, owner bigint, id bigint, tag personal.text, PRIMARY KEY (home, owner, id), FOREIGN KEY (home, owner) REFERENCES owners)`)
	require.NoError(t, d.write(eu, runInOrder(insertRow("owners", "eu", 1), insertRow("pets", "eu", 1, 8, personalText("a")))))
	index := d.createIndex("CREATE UNIQUE INDEX ON pets (home, tag)")
	require.NoError(t, d.write(eu, changeRows("pets", []any{"eu", 1, 8}, map[string]any{"id": 1})))
	d.publishIndex(index)
	requireCode(t, sqlerr.UniqueViolation, d.write(eu, insertRow("pets", "eu", 1, 2, personalText("a"))))
}

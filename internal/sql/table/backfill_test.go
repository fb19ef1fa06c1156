package table_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// A row that a pass has not reached can get a key that the pass has left behind, so the writer must do
// the pass's work on it.
func TestRowThatChangesItsKeyDoesNotEscapePendingWork(t *testing.T) {
	d := newDatabase(t, `CREATE TABLE owners (id bigint PRIMARY KEY);
		CREATE TABLE pets (home region, id bigint, owner bigint, tag text, PRIMARY KEY (home, id))`)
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

// A gateway widens only the reads of a step, so no concurrent write may give the step another key to write.
func TestConcurrentWritesAddNoWriteToABackfillStep(t *testing.T) {
	d := newDatabase(t, "CREATE TABLE events (home region, id bigint, serial bigint, PRIMARY KEY (home, id))")
	var rows [][]any
	for id := range table.BackfillRowCount + 10 {
		rows = append(rows, []any{"eu", 2 * id, id})
	}
	require.NoError(t, d.write(eu, insertRows("events", rows...)))
	index := d.createIndex("CREATE INDEX ON events (home, serial)")
	var writtenKeys []txn.Key
	runStep := func(x *transaction) error {
		writtenKeys = nil
		x.ctx.Store = putRecorder{x.ctx.Store, &writtenKeys}
		_, err := d.runBackfillStep(x.ctx, index, eu, nil)
		return err
	}
	step := d.beginTransaction(eu)
	require.NoError(t, step.runAtGateway(eval.Reconnaissance, runStep))
	declaredKeys := writtenKeys

	require.NoError(t, d.write(eu, runInOrder(insertRow("events", "eu", 1, 1000), changeRows("events", []any{"eu", 2}, map[string]any{"serial": 1001}),
		changeRows("events", []any{"eu", 4}, nil), changeRows("events", []any{"eu", 6}, nil))))
	require.NoError(t, step.replayAndCommit(runStep))
	require.Subset(t, declaredKeys, writtenKeys)
	require.Len(t, writtenKeys, table.BackfillRowCount-3)
}

func TestBackfillStepOverWideRowsEndsAtItsByteLimit(t *testing.T) {
	d := newDatabase(t, "CREATE TABLE documents (home region, id bigint, serial bigint, payload text, PRIMARY KEY (home, id))")
	for id := range 20 {
		require.NoError(t, d.write(eu, insertRow("documents", "eu", id, id, strings.Repeat("a", 1<<20))))
	}
	index := d.createIndex("CREATE INDEX ON documents (home, serial)")
	var writtenKeys []txn.Key
	var cursor, nextCursor []byte
	for _, expectedCount := range []int{8, 8, 4} {
		require.NoError(t, d.write(eu, func(x *transaction) (err error) {
			writtenKeys, x.ctx.Store = nil, putRecorder{x.ctx.Store, &writtenKeys}
			nextCursor, err = d.runBackfillStep(x.ctx, index, eu, cursor)
			return err
		}))
		require.Len(t, writtenKeys, expectedCount)
		cursor = nextCursor
	}
	require.Nil(t, cursor)
}

// putRecorder appends the key of each Put to keys.
type putRecorder struct {
	kv.Store
	keys *[]txn.Key
}

func (r putRecorder) Put(key txn.Key, stored row.Row) error {
	*r.keys = append(*r.keys, key)
	return r.Store.Put(key, stored)
}

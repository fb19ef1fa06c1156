package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// peakMemoryStore records the largest argument of ReportMemory.
type peakMemoryStore struct {
	kv.Store
	peakBytes int
}

func (s *peakMemoryStore) ReportMemory(byteCount int) error {
	s.peakBytes = max(s.peakBytes, byteCount)
	return nil
}

func TestLockingLoopDoesNotHoldItsTableInMemory(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE jobs (id int PRIMARY KEY, priority int, payload text)")
	d.mustExecute("INSERT INTO jobs SELECT id, id % 1000, repeat('x', 400) FROM generate_series(1, 20000) id")
	for _, query := range []string{
		"SELECT * FROM jobs ORDER BY priority, id LIMIT 15 FOR UPDATE",
		"SELECT * FROM jobs WHERE priority = 0 ORDER BY id LIMIT 15 FOR UPDATE",
		"SELECT * FROM (SELECT * FROM jobs ORDER BY priority, id LIMIT 15 FOR UPDATE) due",
		"SELECT * FROM (SELECT * FROM jobs ORDER BY priority, id FOR UPDATE) due LIMIT 15",
		"WITH due AS (SELECT * FROM jobs ORDER BY priority, id FOR UPDATE) SELECT * FROM (SELECT * FROM due) s LIMIT 15",
		"SELECT * FROM (SELECT * FROM jobs ORDER BY priority, id LIMIT 15 FOR UPDATE) due FOR UPDATE",
		"WITH due AS (SELECT * FROM jobs ORDER BY priority, id LIMIT 15 FOR UPDATE) SELECT * FROM due",
		"SELECT * FROM (SELECT * FROM jobs WHERE priority = 0 FOR UPDATE) due",
	} {
		store := &peakMemoryStore{Store: d.cloneStore(d.home)}
		d.runOnStore(store, "DO $$ DECLARE r record; BEGIN FOR r IN "+query+" LOOP DELETE FROM jobs WHERE id = r.id + 1000; END LOOP; END $$")
		assert.Less(t, store.peakBytes, 2<<20, query)
	}
}

// runOnStore runs the reconnaissance of one statement, which must succeed.
func (d *testDatabase) runOnStore(store kv.Store, text string) {
	statements, err := parser.Parse(text)
	require.NoError(d.t, err)
	c, transaction := d.loadCatalog(), d.gateway.NewTransaction(Environment{Role: d.role})
	call, err := d.bindStatement(transaction, c, statements[0], nil)
	require.NoError(d.t, err)
	_, err = transaction.Run(c, store, call, Reconnaissance)
	require.NoError(d.t, err)
}

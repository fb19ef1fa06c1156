package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLongListsCostNoMoreThanTheirRows(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE stock (home region, id int, a int, b int, c int, PRIMARY KEY (home, id)); CREATE INDEX ON stock (a, b, c)")
	d.mustExecute("INSERT INTO stock SELECT home::region, g, g, g, g FROM generate_series(0, 10) g, unnest(ARRAY['eu', 'us']) home")
	const list = " IN (SELECT generate_series(1, 1000))"
	assert.Equal(t, "UPDATE 20", d.mustExecute("UPDATE stock SET c = c + 1 WHERE a"+list+" AND b"+list+" AND c"+list))
}

func TestPruningReadsFewWideRowsThatNoListNames(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE documents (tenant int, id int, revision int, body text, PRIMARY KEY (tenant, id))")
	d.mustExecute("INSERT INTO documents SELECT tenant, id, 0, repeat('x', 10000) FROM generate_series(1, 50) tenant, generate_series(1, 10) id")
	run := d.startTransaction("UPDATE documents SET revision = 1 WHERE tenant IN (SELECT generate_series(1, 50)) AND id IN (SELECT generate_series(10, 109))", Reconnaissance)
	require.Equal(t, "UPDATE 50", formatOutcome(run, run.results, run.err))
	scannedRowCount := 0
	for _, access := range run.store.Accesses {
		if access.Span.End != nil && access.Span.Start.GetHome() == d.home {
			scannedRowCount += len(d.listKeys(access.Span))
		}
	}
	assert.Less(t, scannedRowCount, 200)
}

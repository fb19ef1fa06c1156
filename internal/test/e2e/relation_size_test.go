package e2e

import (
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSizesOfRelationsCoverAZone(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, CheckpointInterval: 300 * time.Millisecond}})
	eu, us := connect(t, cluster, "eu-a-1"), connect(t, cluster, "us-a-2")
	eu.query(`CREATE TABLE notes (home region, id bigint, digest text, body personal.text, PRIMARY KEY (home, id));
		CREATE INDEX notes_by_digest ON notes (home, digest); CREATE TABLE empty (home region, id bigint, size bigint, PRIMARY KEY (home, id));
		CREATE TABLE global.rates (id bigint PRIMARY KEY); INSERT INTO global.rates VALUES (1)`)
	// The rows and the index each have about 40 bytes for an id that no compression removes. The personal values have 500.
	eu.query("INSERT INTO notes SELECT 'eu', id, md5(id::text), repeat('x', 500) FROM generate_series(1, 6000) id")
	us.continueSession(eu)
	us.requireRows("6000", "SELECT count(*) FROM notes")
	waitForCheckpoints(t, cluster, 2)
	us.requireRows("t|t|t|t|t", `SELECT pg_table_size('notes') BETWEEN 6000 * 30 AND 6000 * 150, pg_indexes_size('notes') BETWEEN 6000 * 20 AND 6000 * 100,
		pg_indexes_size('notes') = pg_relation_size('notes_by_digest'), pg_total_relation_size('notes') > pg_table_size('notes'),
		pg_database_size(current_database()) >= pg_total_relation_size('notes')`)
	eu.requireRows("t", "SELECT pg_table_size('notes') BETWEEN 6000 * 400 AND 6000 * 1200")
	eu.requireRows("0|0|8192|t", "SELECT pg_table_size('empty'), pg_relation_size('notes_pkey'), pg_table_size('global.rates'), pg_table_size(4000000000::oid) IS NULL")
	// A replay takes the size from the record.
	eu.query("INSERT INTO empty VALUES ('us', 1, pg_table_size('global.rates')), ('eu', 1, pg_table_size('notes'))")
	eu.requireRows("8192", "SELECT size FROM empty WHERE home = 'us'")
	requireEqualDigests(t, cluster)
}

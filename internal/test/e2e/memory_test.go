package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const sessionMemoryMetric = "domicile_session_memory_bytes"

func startMemoryCluster(t *testing.T, nodesPerZone int) (*devtest.Cluster, client) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: nodesPerZone, MemoryMiB: 256}})
	c := connect(t, cluster, "eu")
	c.query("CREATE TABLE documents (home region, k bigint, id bigint, payload text, PRIMARY KEY (home, k, id))")
	return cluster, c
}

// insertMegabytes puts one row of 1 MB in partition 1 of documents for each ID from first to last.
func (c client) insertMegabytes(first, last int) {
	c.t.Helper()
	c.query(fmt.Sprintf("INSERT INTO documents SELECT 'eu', 1, i, repeat('d', 1000000) FROM generate_series(%d, %d) i", first, last))
}

func TestLargeInputsCommitOrAreRefusedBeforeSequencing(t *testing.T) {
	t.Parallel()
	_, c := startMemoryCluster(t, 2)
	const countIntoAllNodes = "INSERT INTO documents SELECT 'eu', i, (SELECT count(*) FROM documents WHERE home = 'eu' AND k = 1), '' FROM generate_series(2, 20) i"
	c.insertMegabytes(1, 20)
	c.query(countIntoAllNodes)
	c.requireRows("19", "SELECT count(*) FROM documents WHERE k > 1 AND id = 20")

	c.insertMegabytes(21, 80)
	c.insertMegabytes(81, 140)
	token := c.query("SHOW domicile.session_token")
	c.requireCode("54000", countIntoAllNodes)
	c.requireRows(token, "SHOW domicile.session_token")
	// Within one partition the rows are streamed.
	c.requireRows("140", "INSERT INTO documents SELECT 'eu', 1, 0, count(*)::text FROM documents WHERE home = 'eu' AND k = 1 RETURNING payload")

	// A log would drop this record, and the gateway would submit it again and again.
	argument, batch := strings.Repeat("a", 10<<20), &pgx.Batch{}
	for id := range 8 {
		batch.Queue("INSERT INTO documents VALUES ('eu', 0, $1, left($2, 1))", id, argument)
	}
	require.Equal(t, "54000", getCode(c.SendBatch(t.Context(), batch).Close()))
}

func TestWriteReturnsMorePersonalValuesThanAShardRetains(t *testing.T) {
	t.Parallel()
	cluster, c := startMemoryCluster(t, 2)
	c.query("CREATE TABLE people (home region, id bigint, visits text, name personal.text, PRIMARY KEY (home, id))")
	name := strings.Repeat("n", 1<<20)
	for id := range 20 {
		_, err := c.Exec(t.Context(), "INSERT INTO people VALUES ('eu', $1, '', $2)", id, name)
		require.NoError(t, err)
	}
	c.query("UPDATE people SET visits = 'one' WHERE home = 'eu'")
	require.Equal(t, 20, strings.Count(c.query("DELETE FROM people WHERE home = 'eu' RETURNING name"), name))
	require.Zero(t, readMetric(t, cluster.GetNode("eu"), "domicile_missing_personal_values_total"))
}

func TestMemoryPressureEndsTheOffender(t *testing.T) {
	t.Parallel()
	cluster, c := startMemoryCluster(t, 1)
	c.insertMegabytes(1, 50)

	// The sessions of the node have 512 MiB, of which the last sixteenth is for small ones.
	const openCursor = "BEGIN; DECLARE sorted CURSOR FOR SELECT payload FROM documents ORDER BY id % 7"
	var holders []client
	for err := error(nil); err == nil; {
		require.Less(t, len(holders), 11)
		holders = append(holders, connect(t, cluster, "eu"))
		_, err = holders[len(holders)-1].tryQuery(openCursor)
		require.True(t, err == nil || getCode(err) == "53200" && len(holders) > 7, "cursor %d: %v", len(holders), err)
	}
	c.requireRows("1000000", "SELECT length(payload) FROM documents WHERE id = 1 ORDER BY payload")
	for _, holder := range holders {
		require.NoError(t, holder.Close(t.Context()))
	}
	waitUntil(t, "the cursors are released", func() bool { return readMetric(t, cluster.GetNode("eu"), sessionMemoryMetric) == 0 })

	idle := connect(t, cluster, "eu")
	const readRow = "SELECT left(payload, 1) FROM documents WHERE home = 'eu' AND k = 1 AND id = 1"
	idle.requireRows("d", "BEGIN; "+readRow)
	for round := range 3 {
		c.query(fmt.Sprintf("UPDATE documents SET payload = repeat('%d', 1000000) WHERE home = 'eu'", round))
	}
	// The snapshot ends long before its 60 s.
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		rows, err := idle.tryQuery(readRow)
		if err != nil {
			require.Equal(t, "72000", getCode(err))
			return
		}
		require.Equal(t, "d", rows)
		require.True(t, time.Now().Before(deadline), "the snapshot still holds its versions")
	}
}

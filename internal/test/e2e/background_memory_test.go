package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// exhaustMemory prepares statements until the gateway has less than 1 MiB left for large sessions. Each comma
// is charged as a token, so that takes little real memory.
func (c client) exhaustMemory() {
	c.t.Helper()
	for serial, commaCount := 0, 1<<20; commaCount >= 1<<11; serial++ {
		require.Less(c.t, serial, 50, "prepared statements are not refused")
		text := "CREATE PROCEDURE filler() LANGUAGE sql AS '" + strings.Repeat(",", commaCount) + "'"
		_, err := c.PgConn().Prepare(c.t.Context(), fmt.Sprint("filler", serial), text, nil)
		if err != nil {
			require.Equal(c.t, "53200", getCode(err), err)
			commaCount /= 2
		}
	}
}

func TestDeferredCallsAndBackfillsAreWithinTheMemoryBudget(t *testing.T) {
	t.Parallel()
	cluster, c := startMemoryCluster(t, 1)
	c.query(`CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE PROCEDURE sort_megabytes(p_count int) LANGUAGE plpgsql AS $$
		DECLARE v_payload text := repeat('d', 1000000);
		BEGIN
			INSERT INTO documents SELECT 'eu', 1, count(payload), ''
			FROM (SELECT v_payload AS payload FROM generate_series(1, p_count) i ORDER BY i % 7) sorted;
		END $$`)
	for id := range 12 {
		_, err := c.Exec(t.Context(), "INSERT INTO people VALUES ('eu', $1, $2)", id, fmt.Sprint(id, strings.Repeat("n", 1<<20)))
		require.NoError(t, err)
	}
	var holders []client
	for _, node := range cluster.ReadManifest().Nodes {
		holders = append(holders, connect(t, cluster, node.Name))
		holders[len(holders)-1].exhaustMemory()
	}

	const retriedMetric = `domicile_deferred_steps_total{outcome="retried"}`
	c.query("CALL domicile.defer('sort_megabytes', 20)")
	waitUntil(t, "the call is retried", func() bool { return sumMetric(t, cluster, retriedMetric) > 0 })
	builder, built := connect(t, cluster, "eu"), make(chan error, 1)
	go func() {
		_, err := builder.tryQuery("CREATE UNIQUE INDEX ON people (home, name)")
		built <- err
	}()
	require.Never(t, func() bool { return len(built) > 0 }, 2*time.Second, 50*time.Millisecond, "the backfill must wait for memory")
	c.requireRows("0", "SELECT count(*) FROM documents")

	for _, holder := range holders {
		holder.query("DEALLOCATE ALL")
	}
	require.NoError(t, <-built)
	waitUntil(t, "the call has run", func() bool { return c.query("SELECT id FROM documents") == "20" })

	// This exceeds the budget of 512 MiB less its last sixteenth, but not the limit of one statement.
	c.query("CALL domicile.defer('sort_megabytes', 520)")
	const failure = "SELECT error_code FROM domicile.deferred_calls WHERE state = 'failed'"
	waitUntil(t, "the call has failed", func() bool { return c.query(failure) != "" })
	c.requireRows("53200", failure)
	waitUntil(t, "all memory is released", func() bool { return sumMetric(t, cluster, sessionMemoryMetric) == 0 })
}

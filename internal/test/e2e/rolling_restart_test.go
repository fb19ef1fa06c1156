package e2e

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// openPool returns a stock pool that prefers the node first, and knows the other nodes of its region.
func openPool(t *testing.T, cluster *devtest.Cluster, first devcluster.Node, options string) *pgxpool.Pool {
	var hosts []string
	for _, node := range append([]devcluster.Node{first}, cluster.ReadManifest().Nodes...) {
		parsed, err := url.Parse(node.SQLURL)
		require.NoError(t, err)
		if node.Region == first.Region {
			hosts = append(hosts, parsed.Host)
		}
	}
	pool, err := pgxpool.New(t.Context(), "postgres://domicile@"+strings.Join(hosts, ",")+"/domicile?sslmode=disable&statement_timeout=120000"+options)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

// createCounters creates what runRestartStep needs in eu and us, and waits until every node has it.
func createCounters(t *testing.T, cluster *devtest.Cluster, count int) {
	nodes, setup := cluster.ReadManifest().Nodes, connect(t, cluster, "eu")
	setup.query("CREATE TABLE counters (home region, id int, n int NOT NULL, PRIMARY KEY (home, id))")
	setup.query(`CREATE FUNCTION add_in_both_regions(p_home text, p_id int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE result int; BEGIN
		UPDATE counters SET n = n + 1 WHERE home = CASE p_home WHEN 'eu' THEN 'us' ELSE 'eu' END AND id = p_id;
		UPDATE counters SET n = n + 1 WHERE home = p_home AND id = p_id RETURNING n INTO result;
		RETURN result; END $$`)
	for id := range count {
		setup.query(fmt.Sprintf("INSERT INTO counters VALUES ('eu', %d, 0), ('us', %[1]d, 0)", id))
	}
	for _, node := range nodes {
		connect(t, cluster, node.Name).continueSession(setup)
	}
}

// runRestartStep increments the counter id of home, in a form that depends on expected, its value afterwards.
// So a write that is lost, or applied despite an error, fails the next step.
func runRestartStep(ctx context.Context, pool *pgxpool.Pool, home string, id, expected int) error {
	const increment = "UPDATE counters SET n = n + 1 WHERE home = $1 AND id = $2"
	var found int
	var err error
	switch expected % 3 {
	case 0:
		err = pool.QueryRow(ctx, increment+" RETURNING n", home, id).Scan(&found)
	case 1:
		err = pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, increment, home, id); err != nil {
				return err
			}
			time.Sleep(30 * time.Millisecond)
			return tx.QueryRow(ctx, "SELECT n FROM counters WHERE home = $1 AND id = $2", home, id).Scan(&found)
		})
	default:
		err = pool.QueryRow(ctx, "SELECT add_in_both_regions($1, $2)", home, id).Scan(&found)
	}
	if err == nil && found != expected {
		return fmt.Errorf("counter %d is %d, expected %d", id, found, expected)
	}
	return err
}

// Every node is the preferred host of a pool whose connections live shorter than connection_drain_s, which
// must see no error at all. The nodes of eu also serve a pool that keeps its connections, which may see only
// 57P01 for a statement that did not run.
func TestRollingRestartFailsNoTransaction(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	nodes := cluster.ReadManifest().Nodes
	createCounters(t, cluster, 2*len(nodes))

	var workers sync.WaitGroup
	var isFinished atomic.Bool
	var commitCount, resentCount atomic.Int64
	startWorker := func(id int, node devcluster.Node, options string) {
		pool := openPool(t, cluster, node, options)
		workers.Go(func() {
			for expected := 1; !isFinished.Load(); time.Sleep(5 * time.Millisecond) {
				err := runRestartStep(t.Context(), pool, node.Region, id, expected)
				if getCode(err) == "57P01" && options == "" {
					resentCount.Add(1)
					continue
				}
				if !assert.NoError(t, err, "the pool of %s with options %q", node.Name, options) {
					return
				}
				expected++
				commitCount.Add(1)
			}
		})
	}
	defer func() {
		isFinished.Store(true)
		workers.Wait()
		t.Logf("%d transactions committed, and %d were sent again after 57P01", commitCount.Load(), resentCount.Load())
	}()
	for i, node := range nodes {
		if startWorker(2*i, node, "&pool_max_conn_lifetime=1s"); node.Region == "eu" {
			startWorker(2*i+1, node, "")
		}
	}
	var logs string
	for _, node := range nodes {
		target := commitCount.Load() + 50
		waitUntil(t, "the clients have made progress", func() bool { return t.Failed() || commitCount.Load() >= target })
		waitUntil(t, node.Name+" serves a client", func() bool { return t.Failed() || readMetric(t, node, "domicile_connections") > 0 })
		_, err := cluster.Stop(node.Name)
		require.NoError(t, err)
		log := readText(t, node.LogFile)
		require.Regexp(t, `msg=drained .*interrupted_connections=0 .*checkpointed=true`, log)
		logs += log
		require.NoError(t, cluster.Up(t.Context()))
	}
	require.Contains(t, logs, `reason="the node is stopping"`, "expected a handover")
	require.Positive(t, resentCount.Load(), "the pools that keep their connections must have been drained")
	requireEqualDigests(t, cluster)
}

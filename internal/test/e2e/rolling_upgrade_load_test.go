package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The results of to_hex(171) in this release and in that of package nextrelease.
const currentTag, nextTag = "ab", "AB"

// Connections that live shorter than the drain see no error from a restart.
const shortLifetimeParameters = "&pool_max_conn_lifetime=500ms&pool_health_check_period=100ms"

const stepSchema = `
	CREATE TABLE workers (home region, id int, PRIMARY KEY (home, id));
	CREATE TABLE steps (home region, worker int, n int, tag text NOT NULL, name personal.text, PRIMARY KEY (home, worker, n),
		FOREIGN KEY (home, worker) REFERENCES workers (home, id))`

// upgradeLoad has one client for each node. Each inserts numbered rows whose tag the evaluator computes, and records the tags
// that it was told. A client of br stays in its home, which the test cuts off.
type upgradeLoad struct {
	t       *testing.T
	workers []*upgradeWorker
	// finalizedTag replaces currentTag at the finalization.
	finalizedTag string
	// mayBeFinalized is set before the finalization starts, and isFinalized once it has ended.
	mayBeFinalized, isFinalized, isFinished atomic.Bool
	goroutines                              sync.WaitGroup
	// startedRunCount and finishedRunCount count the runs of listVersion4Statements.
	startedRunCount, finishedRunCount atomic.Int64
}

type upgradeWorker struct {
	id   int
	home string
	pool *pgxpool.Pool
	// tags is indexed by n.
	tags        []string
	commitCount atomic.Int64
}

func startUpgradeLoad(t *testing.T, cluster *devtest.Cluster, finalizedTag string) *upgradeLoad {
	load, nodes, setup := &upgradeLoad{t: t, finalizedTag: finalizedTag}, cluster.ReadManifest().Nodes, connect(t, cluster, "eu")
	setup.query(stepSchema)
	setup.query(fmt.Sprintf("INSERT INTO workers SELECT home, id FROM unnest(ARRAY['eu', 'us', 'br']) home, generate_series(0, %d) id", len(nodes)))
	for id, node := range nodes {
		reader := connect(t, cluster, node.Name)
		reader.continueSession(setup)
		reader.query("SELECT count(*) FROM workers")
		require.NoError(t, reader.Close(t.Context()))
		w := &upgradeWorker{id: id, home: node.Region, pool: openPool(t, cluster, node, shortLifetimeParameters)}
		load.workers = append(load.workers, w)
		load.goroutines.Go(func() { load.runWorker(w) })
	}
	for _, statement := range version4Schema {
		// Cluster version 5 refuses a foreign key between two enum types, and an index on an interval's text.
		setup.query(strings.NewReplacer("((wait::text))", "(wait)", "color color REFERENCES states", "color color").Replace(statement))
	}
	for _, statement := range version5Tables {
		setup.query(statement)
	}
	for _, zone := range []string{"eu-a", "eu-c", "us-b"} {
		pool := openPool(t, cluster, cluster.GetNode(zone), shortLifetimeParameters)
		load.goroutines.Go(func() { load.runChangedStatements(pool) })
	}
	require.NoError(t, setup.Close(t.Context()))
	t.Cleanup(load.stop)
	return load
}

func (l *upgradeLoad) stop() {
	l.isFinished.Store(true)
	l.goroutines.Wait()
}

func (l *upgradeLoad) runWorker(w *upgradeWorker) {
	for ; !l.isFinished.Load(); time.Sleep(10 * time.Millisecond) {
		wasFinalized := l.isFinalized.Load()
		tag, err := w.insertStep(l.t.Context())
		// None of these errors has applied the step. If it had, the repetition would get 23505.
		if code := getCode(err); code == "57P01" || code == "55R01" || code == "40001" && l.mayBeFinalized.Load() {
			continue
		}
		expected := []string{currentTag, l.finalizedTag}
		if !l.mayBeFinalized.Load() {
			expected = expected[:1]
		} else if wasFinalized || len(w.tags) > 0 && w.tags[len(w.tags)-1] == l.finalizedTag {
			expected = expected[1:]
		}
		if !assert.NoError(l.t, err, "step %d of worker %d", len(w.tags), w.id) || !assert.Contains(l.t, expected, tag, "step %d of worker %d", len(w.tags), w.id) {
			return
		}
		w.tags = append(w.tags, tag)
		w.commitCount.Add(1)
	}
}

// runChangedStatements ignores SQL errors, because a gateway may refuse a statement that the other build runs. The digests show
// whether all replicas have executed the logged ones alike.
func (l *upgradeLoad) runChangedStatements(pool *pgxpool.Pool) {
	for !l.isFinished.Load() {
		for _, statement := range slices.Concat(listVersion4Statements(l.startedRunCount.Add(1)), listVersion5Transactions()) {
			_, err := pool.Exec(l.t.Context(), statement)
			assert.NotEqual(l.t, "XX", getCode(err)[:2], "%s: %v", statement, err)
			time.Sleep(10 * time.Millisecond)
		}
		l.finishedRunCount.Add(1)
	}
}

// insertStep takes turns between a write set, a cross-border record, which every zone replays, and an interactive transaction.
func (w *upgradeWorker) insertStep(ctx context.Context) (tag string, err error) {
	const insert = "INSERT INTO steps VALUES ($1, $2, $3, to_hex($4::int), 'name') RETURNING tag"
	n, otherHome := len(w.tags), map[string]string{"eu": "us", "us": "eu"}[w.home]
	switch {
	case n%3 == 1 && otherHome != "":
		err = w.pool.QueryRow(ctx, `INSERT INTO steps (home, worker, n, tag) VALUES ($1, $2, $3, to_hex($4::int)), ($5, $2, $3, to_hex($4::int))
			RETURNING tag`, w.home, w.id, n, 171, otherHome).Scan(&tag)
	case n%3 == 2:
		err = pgx.BeginFunc(ctx, w.pool, func(tx pgx.Tx) error { return tx.QueryRow(ctx, insert, w.home, w.id, n, 171).Scan(&tag) })
	default:
		err = w.pool.QueryRow(ctx, insert, w.home, w.id, n, 171).Scan(&tag)
	}
	return tag, err
}

// waitForProgress returns once every worker has committed in each form.
func (l *upgradeLoad) waitForProgress() {
	l.t.Helper()
	targetRunCount := l.startedRunCount.Load() + 1
	waitUntil(l.t, "the changed statements have run", func() bool { return l.finishedRunCount.Load() >= targetRunCount })
	for _, w := range l.workers {
		target := w.commitCount.Load() + 4
		waitUntil(l.t, fmt.Sprintf("worker %d has made progress", w.id), func() bool { return l.t.Failed() || w.commitCount.Load() >= target })
	}
	require.False(l.t, l.t.Failed())
}

// requireSteps checks that the node with the given name has exactly the acknowledged rows. The load must have stopped.
func (l *upgradeLoad) requireSteps(cluster *devtest.Cluster, name string) {
	l.t.Helper()
	reader := connect(l.t, cluster, name)
	for _, w := range l.workers {
		query := fmt.Sprintf("SELECT tag FROM steps WHERE home = '%s' AND worker = %d ORDER BY n", w.home, w.id)
		waitUntil(l.t, fmt.Sprintf("%s has the steps of worker %d", name, w.id), func() bool { return strings.Count(reader.query(query), ";")+1 >= len(w.tags) })
		reader.requireRows(strings.Join(w.tags, ";"), query)
	}
	require.NoError(l.t, reader.Close(l.t.Context()))
}

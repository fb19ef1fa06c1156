package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	itemCount           = 100_000
	itemsPerGroup       = 20
	copyRowCount        = 2000
	busyConnectionCount = 64
	// manyConnectionCount leaves room below a limit of 20,000 open files.
	manyConnectionCount = 19_500
)

// pathOperation is one operation of a closed-loop client on the item with a random id.
type pathOperation func(ctx context.Context, c *pgx.Conn, id int) error

func readItem(ctx context.Context, c *pgx.Conn, id int) error {
	return c.QueryRow(ctx, "SELECT amount FROM items WHERE home = 'eu' AND id = $1", id).Scan(nil)
}

func newQueryOperation(text string, idDivisor int) pathOperation {
	return func(ctx context.Context, c *pgx.Conn, id int) error {
		_, err := c.Exec(ctx, text, id/idDivisor)
		return err
	}
}

func updateItemInteractively(ctx context.Context, c *pgx.Conn, id int) error {
	err := pgx.BeginFunc(ctx, c, func(pgx.Tx) error {
		readError := readItem(ctx, c, id)
		_, err := c.Exec(ctx, "UPDATE items SET amount = $2 WHERE home = 'eu' AND id = $1", id, id)
		return errors.Join(readError, err)
	})
	if getCode(err) == "40001" {
		return nil
	}
	return err
}

// newCopyOperation returns an operation that copies copyRowCount new items.
func newCopyOperation() pathOperation {
	var nextID atomic.Int64
	return func(ctx context.Context, c *pgx.Conn, _ int) error {
		firstID := int(nextID.Add(copyRowCount)) - copyRowCount
		_, err := c.CopyFrom(ctx, pgx.Identifier{"items"}, []string{"home", "id", "group_id", "amount"}, pgx.CopyFromSlice(copyRowCount, func(i int) ([]any, error) {
			return []any{"eu", firstID + i, (firstID + i) / itemsPerGroup, i}, nil
		}))
		return err
	}
}

// BenchmarkPaths times what the reference workload does not use, on one region of one or of three nodes a zone.
func BenchmarkPaths(b *testing.B) {
	for _, settings := range []devcluster.Settings{{NodesPerZone: 1}, {NodesPerZone: 1, Secure: true}, {NodesPerZone: 3}} {
		b.Run(fmt.Sprintf("nodes=%d,tls=%t", settings.NodesPerZone, settings.Secure), func(b *testing.B) {
			settings.Regions = []string{"eu"}
			cluster := devtest.Start(b, devtest.Options{Settings: settings})
			connections, copyItems := openConnections(b, cluster, busyConnectionCount), newCopyOperation()
			_, err := connections[0].Exec(b.Context(), `CREATE TABLE items (home region, id bigint, group_id bigint, amount bigint, PRIMARY KEY (home, id));
				CREATE INDEX ON items (home, group_id)`)
			for i := 0; i < itemCount/copyRowCount && err == nil; i++ {
				err = copyItems(b.Context(), connections[0], 0)
			}
			require.NoError(b, err)
			run := func(name string, connections []*pgx.Conn, operation pathOperation) {
				b.Run(name, func(b *testing.B) { measurePath(b, cluster, connections, operation) })
			}
			run("prepared", connections, readItem)
			run("unprepared", connections, func(ctx context.Context, c *pgx.Conn, id int) error {
				return c.PgConn().Exec(ctx, fmt.Sprintf("SELECT amount FROM items WHERE home = 'eu' AND id = %d", id)).Close()
			})
			run("index", connections, newQueryOperation("SELECT amount FROM items WHERE home = 'eu' AND group_id = $1", itemsPerGroup))
			run("range", connections, newQueryOperation("SELECT amount FROM items WHERE home = 'eu' AND id >= $1 ORDER BY id LIMIT 100", 1))
			run("update", connections, newQueryOperation("UPDATE items SET amount = $1 WHERE home = 'eu' AND id = $1", 1))
			run("interactive", connections, updateItemInteractively)
			run("copy", connections[:4], copyItems)
			var many []*pgx.Conn
			b.Run("connections", func(b *testing.B) {
				if many == nil {
					many = openConnections(b, cluster, manyConnectionCount)
				}
				measurePath(b, cluster, many, readItem)
				b.ReportMetric(sumProcessStatus(b, cluster, procfs.ProcStat.ResidentMemory)/(1<<20), "server-MiB")
			})
		})
	}
}

func sumProcessStatus[T int | float64](b *testing.B, cluster *devtest.Cluster, getField func(procfs.ProcStat) T) (sum float64) {
	for _, node := range cluster.ReadManifest().Nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(b, err)
		status, err := process.Stat()
		require.NoError(b, err)
		sum += float64(getField(status))
	}
	return sum
}

// openConnections spreads count connections over the nodes. They end with the cluster.
func openConnections(b *testing.B, cluster *devtest.Cluster, count int) []*pgx.Conn {
	connections, nodes := make([]*pgx.Conn, count), cluster.ReadManifest().Nodes
	var group errgroup.Group
	group.SetLimit(busyConnectionCount)
	for i := range connections {
		group.Go(func() (err error) {
			connections[i], err = pgx.Connect(b.Context(), nodes[i%len(nodes)].SQLURL)
			return err
		})
	}
	require.NoError(b, group.Wait())
	return connections
}

// measurePath runs b.N operations, up to busyConnectionCount at once, on each of connections in turn.
func measurePath(b *testing.B, cluster *devtest.Cluster, connections []*pgx.Conn, operation pathOperation) {
	idle := make(chan *pgx.Conn, len(connections))
	for _, c := range connections {
		idle <- c
	}
	var startedCount atomic.Int64
	var group errgroup.Group
	startSeconds := sumProcessStatus(b, cluster, procfs.ProcStat.CPUTime)
	b.ResetTimer()
	for range min(len(connections), busyConnectionCount) {
		group.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(b.N) {
				c := <-idle
				err = operation(b.Context(), c, rand.IntN(itemCount))
				idle <- c
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	b.ReportMetric((sumProcessStatus(b, cluster, procfs.ProcStat.CPUTime)-startSeconds)*1e6/float64(b.N), "server-µs/op")
}

package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/pgxroute"
)

func openRouter(t testing.TB, cluster *devtest.Cluster, nodeName string) *pgxroute.Router {
	config, err := pgxpool.ParseConfig(cluster.GetNode(nodeName).SQLURL)
	require.NoError(t, err)
	config.MaxConns = busyConnectionCount
	router, err := pgxroute.New(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(router.Close)
	return router
}

// sumSecureMetric is sumMetric for the nodes of a secure cluster whose names start with prefix.
func sumSecureMetric(t *testing.T, cluster *devtest.Cluster, prefix, name string) (sum float64) {
	httpClient, err := cluster.NewHTTPClient()
	require.NoError(t, err)
	for _, node := range cluster.ReadManifest().Nodes {
		if !strings.HasPrefix(node.Name, prefix) {
			continue
		}
		response, err := httpClient.Get(node.HTTPURL + "/metrics")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		var number float64
		_, rest, _ := strings.Cut(string(body), "\n"+name+" ")
		_, err = fmt.Sscan(rest, &number)
		require.NoError(t, err, name)
		sum += number
	}
	return sum
}

func TestRoutedReadsAreNotForwardedAndSurviveANode(t *testing.T) {
	const rowCount = 20
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, Secure: true}})
	setup, router := connect(t, cluster, "eu-b-1"), openRouter(t, cluster, "eu-b-1")
	buildKey := map[string]func(int) any{
		"bigint": func(number int) any { return -number },
		"text":   func(number int) any { return fmt.Sprint("é", number) },
		"bytea":  func(number int) any { return []byte{0, byte(number)} },
		"uuid":   func(number int) any { return [16]byte{15: byte(number)} },
	}
	forEachRow := func(t require.TestingT, format string) {
		for typeName := range buildKey {
			for number := range rowCount {
				home, key := []string{"eu", "world"}[number%2], buildKey[typeName](number)
				tag, err := router.SelectPool(home, key).Exec(setup.t.Context(), fmt.Sprintf(format, typeName), home, key)
				require.NoError(t, err)
				require.EqualValues(t, 1, tag.RowsAffected())
			}
		}
	}
	for typeName := range buildKey {
		setup.query(fmt.Sprintf("CREATE TABLE by_%s (home region, id %[1]s, PRIMARY KEY (home, id))", typeName))
	}
	const selectFormat = "SELECT id FROM by_%s WHERE home = $1 AND id = $2"
	forEachRow(t, "INSERT INTO by_%s VALUES ($1, $2)")
	forEachRow(t, selectFormat)
	require.EqualValues(t, len(buildKey)*rowCount, sumSecureMetric(t, cluster, "eu-b", "domicile_direct_reads_total"))
	require.Zero(t, sumSecureMetric(t, cluster, "", "domicile_forwarded_statements_served_total"))
	require.Same(t, router.GetDefaultPool(), router.SelectPool("mars", 1))
	require.Same(t, router.GetDefaultPool(), router.SelectPool("eu", 1.5))
	require.Same(t, router.GetDefaultPool(), router.SelectPool("eu", nil))
	_, err := setup.tryQuery("INSERT INTO by_text SELECT 'eu', node FROM domicile.bucket_map")
	require.Equal(t, "0A000", getCode(err))

	require.NoError(t, cluster.Cut(t.Context(), "eu-b-2", ""))
	require.EventuallyWithT(t, func(t *assert.CollectT) { forEachRow(t, selectFormat) }, time.Minute, 100*time.Millisecond)
	require.NoError(t, cluster.Heal(t.Context()))

	_, err = cluster.Kill("eu-b-1")
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) { forEachRow(t, selectFormat) }, time.Minute, 100*time.Millisecond)
}

// BenchmarkRouting compares point reads through all gateways of one zone with reads through the rows' owners.
func BenchmarkRouting(b *testing.B) {
	cluster := devtest.Start(b, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 3}})
	setup, router := connect(b, cluster, "eu-b-1"), openRouter(b, cluster, "eu-b-1")
	setup.query("CREATE TABLE items (home region, id bigint, amount bigint, PRIMARY KEY (home, id))")
	setup.query(fmt.Sprintf("INSERT INTO items SELECT 'eu', id, id FROM generate_series(0, %d) id", itemCount))
	for _, isRouted := range []bool{false, true, false, true, false, true} {
		b.Run(fmt.Sprintf("routed=%t", isRouted), func(b *testing.B) {
			measurePath(b, cluster, make([]*pgx.Conn, busyConnectionCount), func(ctx context.Context, _ *pgx.Conn, id int) error {
				partitionValue := id
				if !isRouted {
					partitionValue += itemCount // its hash is unrelated
				}
				_, err := router.SelectPool("eu", partitionValue).Exec(ctx, "SELECT amount FROM items WHERE home = 'eu' AND id = $1", id)
				return err
			})
		})
	}
}

package e2e

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// BenchmarkBulkWrite times the loading and the update of 50,000 rows, until a scan has read the result.
func BenchmarkBulkWrite(b *testing.B) {
	const rowCount, rowsPerCopy = 50_000, 2000
	for _, nodesPerZone := range []int{1, 3} {
		b.Run(fmt.Sprintf("nodes=%d", nodesPerZone), func(b *testing.B) {
			cluster := devtest.Start(b, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: nodesPerZone}})
			connection, err := pgx.Connect(b.Context(), cluster.GetNode("eu").SQLURL+"&statement_timeout=120000")
			require.NoError(b, err)
			execute := func(b *testing.B, format string, arguments ...any) {
				_, err := connection.Exec(b.Context(), fmt.Sprintf(format, arguments...))
				require.NoError(b, err)
			}
			execute(b, "CREATE TABLE items (home region, id bigint, amount bigint, label text, PRIMARY KEY (home, id))")
			const readLastRows = "SELECT sum(amount) FROM items WHERE home = 'eu' AND id BETWEEN %[1]d - 100 AND %[1]d"
			lastID := 0
			b.Run("load", func(b *testing.B) {
				for b.Loop() {
					for range rowCount / rowsPerCopy {
						_, err := connection.CopyFrom(b.Context(), pgx.Identifier{"items"}, []string{"home", "id", "amount", "label"},
							pgx.CopyFromSlice(rowsPerCopy, func(i int) ([]any, error) { return []any{"eu", lastID + i + 1, i, "an ordinary label"}, nil }))
						require.NoError(b, err)
						lastID += rowsPerCopy
					}
					execute(b, readLastRows, lastID)
				}
			})
			b.Run("update", func(b *testing.B) {
				require.Positive(b, lastID, "the benchmark load must run first")
				for b.Loop() {
					execute(b, "UPDATE items SET amount = amount + 1 WHERE home = 'eu' AND id <= %d", rowCount)
					execute(b, readLastRows, rowCount)
				}
			})
		})
	}
}

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// BenchmarkPartitionReads is BenchmarkPaths for statements that read several rows of one partition.
func BenchmarkPartitionReads(b *testing.B) {
	const idDivisor = 50
	for _, nodesPerZone := range []int{1, 3} {
		b.Run(fmt.Sprintf("nodes=%d", nodesPerZone), func(b *testing.B) {
			cluster := devtest.Start(b, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: nodesPerZone}})
			connections := openConnections(b, cluster, busyConnectionCount)
			for _, text := range []string{
				"CREATE TABLE lines (home region, id bigint, line int, next_line int, PRIMARY KEY (home, id, line))",
				fmt.Sprintf("INSERT INTO lines SELECT 'eu', id, line, (line + 3) %% 10 FROM generate_series(0, %d) id, generate_series(0, 9) line", itemCount/idDivisor),
			} {
				_, err := connections[0].Exec(b.Context(), text)
				require.NoError(b, err)
			}
			runQuery := func(name, text string) {
				b.Run(name, func(b *testing.B) { measurePath(b, cluster, connections, newQueryOperation(text, idDivisor)) })
			}
			runQuery("scan", "SELECT next_line FROM lines WHERE home = 'eu' AND id = $1")
			runQuery("join", `SELECT c.next_line FROM lines a JOIN lines b ON b.home = a.home AND b.id = a.id AND b.line = a.next_line
				JOIN lines c ON c.home = a.home AND c.id = a.id AND c.line = b.next_line WHERE a.home = 'eu' AND a.id = $1 AND a.line = 0`)
		})
	}
}

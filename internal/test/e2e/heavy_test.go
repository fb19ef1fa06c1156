package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

var (
	heavySeed             = flag.Uint64("heavy-seed", 1, "the seed of TestHeavyStatements")
	heavyTableMiB         = flag.Int("heavy-mib", 8, "the size of the largest table of TestHeavyStatements")
	heavyTransactionCount = flag.Int("heavy-count", 10, "the number of transactions of each session of TestHeavyStatements")
)

const heavyMemoryMiB, heavySessionCount = 1024, 4

// readPeakMemoryMiB returns the highest resident size of the process of node, which must be alive.
func readPeakMemoryMiB(t *testing.T, node devcluster.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	require.NoError(t, err, node.Name)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	_, err = fmt.Sscan(line, &peakKiB)
	require.NoError(t, err, node.Name)
	return peakKiB >> 10
}

// heavyOutcome is the end of one transaction. code is "committed" or a SQLSTATE.
type heavyOutcome struct {
	kind, code string
	hasTotal   bool
}

func runHeavySession(c client, sessionIndex int) (outcomes []heavyOutcome) {
	generator := heavyGenerator{random: rand.New(rand.NewPCG(*heavySeed, uint64(sessionIndex))), tableBytes: *heavyTableMiB << 20}
	for i := range *heavyTransactionCount {
		kind, statements, hasTotal := generator.drawStatements(i*heavySessionCount + sessionIndex)
		outcome := heavyOutcome{kind: kind, code: "committed", hasTotal: hasTotal}
		for _, statement := range statements {
			// After an error, the rest of a transaction block gets 25P02, and its COMMIT rolls back.
			_, err := c.tryQuery(statement)
			if err != nil && outcome.code == "committed" {
				outcome.code, outcome.hasTotal = getCode(err), false
				assert.Contains(c.t, []string{"54000", "53200", "53000", "72000", "57014", "55R01"}, outcome.code, "%s: %v", statement, err)
			}
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

// Heavy statements commit or get a refusal that changes nothing, and no node exceeds 1.5 times its memory.
func TestHeavyStatements(t *testing.T) {
	t.Parallel()
	for _, nodesPerZone := range []int{1, 3} {
		t.Run(fmt.Sprint(nodesPerZone), func(t *testing.T) {
			cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
				Regions: []string{"eu", "us"}, NodesPerZone: nodesPerZone, MemoryMiB: heavyMemoryMiB,
			}})
			nodes, eu := cluster.ReadManifest().Nodes, connect(t, cluster, "eu")
			eu.query(heavySchema)
			for _, statement := range (heavyGenerator{tableBytes: *heavyTableMiB << 20}).listLoadStatements() {
				eu.query(statement)
			}

			var sessions sync.WaitGroup
			outcomes := make([][]heavyOutcome, heavySessionCount)
			for index := range outcomes {
				c := connect(t, cluster, "eu")
				sessions.Go(func() { outcomes[index] = runHeavySession(c, index) })
			}
			sessions.Wait()

			counts, totalCount := map[string]int{}, 0
			for _, outcome := range slices.Concat(outcomes...) {
				counts[outcome.code]++
				counts[outcome.kind+" "+outcome.code]++
				if outcome.hasTotal {
					totalCount++
				}
			}
			t.Log(counts)
			require.Positive(t, counts["committed"])
			us := connect(t, cluster, "us")
			eu.query("INSERT INTO totals VALUES ('eu', -1, 0)")
			us.continueSession(eu)
			us.query("INSERT INTO totals VALUES ('us', -1, 0)")
			us.requireRows(fmt.Sprint(totalCount+2), "SELECT count(*) FROM totals")
			requireEqualDigests(t, cluster)
			var peaks []int
			for _, node := range nodes {
				peaks = append(peaks, readPeakMemoryMiB(t, node))
			}
			t.Log("peak MiB of each node:", peaks)
			require.Less(t, slices.Max(peaks), heavyMemoryMiB*3/2)
			require.Zero(t, readMetric(t, cluster.GetNode("eu"), sessionMemoryMetric))
		})
	}
}

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// One warehouse a region makes concurrent orders guess the same order ID, and two nodes a zone exchange their rows.
func TestContendedWorkloadsKeepTheirInvariants(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2}})
	for _, scenario := range []workload.ScenarioOptions{
		{Name: "hot-account", Size: 1000}, {Name: "transfers", Size: 1000, ZipfExponent: 1.1}, {Name: "tpcc", Size: 1}, {Name: "tpcc-interactive", Size: 1},
		{Name: "auction", Size: 100}, {Name: "fulfillment", Size: 1},
		{Name: "ledger-fee", Size: 100}, {Name: "ledger-resends", Size: 100}, {Name: "ledger-upsert", Size: 100}, {Name: "ledger-max", Size: 100},
	} {
		t.Run(scenario.Name, func(t *testing.T) {
			report, err := workload.RunScenario(t.Context(), buildTarget(cluster), scenario,
				workload.RunOptions{Rate: 200, Duration: 1500 * time.Millisecond, CrossBorderPercent: 10, Seed: 1})
			require.NoError(t, err)
			require.True(t, report.InvariantsHold, "%+v", report.Invariants)
			require.Positive(t, report.Latencies["local"].Count)
			require.Positive(t, report.Latencies["cross_border"].Count)
		})
	}
	t.Run("queue", func(t *testing.T) { checkConcurrentConsumers(t, cluster) })
}

// checkConcurrentConsumers drains a queue whose jobs name scattered rows, so that retries look ahead. A lookahead runs the
// routine on later jobs, which must draw nothing from the sequence.
func checkConcurrentConsumers(t *testing.T, cluster *devtest.Cluster) {
	const consumerCount, jobsPerConsumer = 24, 5
	owner := connect(t, cluster, "eu-a-1")
	owner.query(`CREATE TABLE jobs (home region, queue int, id int, target int NOT NULL, PRIMARY KEY (home, queue, id));
		CREATE TABLE results (home region, queue int, target int, job int NOT NULL, PRIMARY KEY (home, queue, target));
		CREATE SEQUENCE draws;
		CREATE FUNCTION consume_job() RETURNS bigint LANGUAGE plpgsql AS $$
		DECLARE head record;
		BEGIN
			SELECT id, target INTO STRICT head FROM jobs WHERE home = 'eu' AND queue = 1 ORDER BY id LIMIT 1;
			DELETE FROM jobs WHERE home = 'eu' AND queue = 1 AND id = head.id;
			INSERT INTO results VALUES ('eu', 1, head.target, head.id);
			RETURN nextval('draws');
		END $$`)
	owner.query(fmt.Sprintf("INSERT INTO jobs SELECT 'eu', 1, n, n * 7919 %% 1009 FROM generate_series(1, %d) n", consumerCount*jobsPerConsumer))
	var group errgroup.Group
	for range consumerCount {
		consumer := connect(t, cluster, "eu-a-1")
		group.Go(func() (err error) {
			for i := 0; i < jobsPerConsumer && err == nil; i++ {
				_, err = consumer.queryAvailable("SELECT consume_job()")
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	owner.requireRows("0", "SELECT count(*) FROM jobs WHERE home = 'eu'")
	owner.requireRows(fmt.Sprint(consumerCount*jobsPerConsumer), "SELECT count(DISTINCT job) FROM results WHERE home = 'eu' AND target = job * 7919 % 1009")
	// A refusal with 55R01 may skip a value, but lookaheads would skip several for each job.
	owner.requireRows("t", fmt.Sprintf("SELECT nextval('draws') < %d", 2*consumerCount*jobsPerConsumer))
}

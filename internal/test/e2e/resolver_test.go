package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestResolvedRecords(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2}})
	gateway, c, other := cluster.GetNode("eu-a-1"), connect(t, cluster, "eu-a-1"), connect(t, cluster, "eu-b-2")
	countResolved := func() float64 { return readMetric(t, gateway, "domicile_resolved_commits_total") }
	c.query(`CREATE TABLE owners (home region, id bigint, code bigint, balance bigint CHECK (balance >= 0), name personal.text, PRIMARY KEY (home, id), UNIQUE (home, code));
		CREATE TABLE cards (home region, owner_id bigint, id bigint, name personal.text, PRIMARY KEY (home, owner_id, id), FOREIGN KEY (home, owner_id) REFERENCES owners)`)
	c.query("INSERT INTO owners VALUES ('eu', 1, 1, 100, 'Ann'), ('eu', 2, 2, 100, 'Bob')")

	// A new leader or era replays any one attempt, so each statement runs until one is resolved.
	id := 100
	for _, format := range []string{
		"INSERT INTO owners VALUES ('eu', %[1]d, %[1]d, 0, 'Eve')",
		"INSERT INTO cards SELECT 'eu', 2, 1000 * %d + n, NULL FROM generate_series(1, 600) n",
		"UPDATE owners SET code = -%d WHERE home = 'eu' AND id = 1",
		"UPDATE owners SET balance = balance + %d WHERE home = 'eu' AND id = 2",
		"UPDATE owners SET balance = %d WHERE home = 'eu' AND id > 1",
		"DELETE FROM cards WHERE home = 'eu' AND owner_id = 2 AND id > %d",
	} {
		before := countResolved()
		waitUntil(t, "the log has the write set of "+format, func() bool {
			id++
			c.query(fmt.Sprintf(format, id))
			return countResolved() > before
		})
	}
	other.requireRows("Ann", "SELECT name FROM owners WHERE home = 'eu' AND id = 1")

	resolvedCount := countResolved()
	c.requireCode("23505", "INSERT INTO owners VALUES ('eu', 1, 7, 0, NULL)")
	c.requireCode("23505", "INSERT INTO owners VALUES ('eu', 7, 2, 0, NULL)")
	// One scan checks the keys of each of these. The existing row is at an end of its span, on the gateway's node or another.
	for _, node := range []string{"eu-a-1", "eu-a-2"} {
		for _, bounds := range []string{"-90, 1", "2, 90"} {
			connect(t, cluster, node).requireCode("23505", "INSERT INTO owners SELECT 'eu', n, 1000000 + n, 0, NULL FROM generate_series("+bounds+") n")
		}
	}
	c.requireCode("23514", "INSERT INTO owners VALUES ('eu', 7, 7, 0, NULL); UPDATE owners SET balance = balance - 101 WHERE home = 'eu' AND id = 1")
	c.query("BEGIN")
	c.requireRows("100", "SELECT balance FROM owners WHERE home = 'eu' AND id = 1")
	c.query("INSERT INTO owners VALUES ('eu', 7, 7, 100, NULL)")
	other.query("UPDATE owners SET balance = 50 WHERE home = 'eu' AND id = 1")
	// The last dry run reads the new balance, so only the digest of the SELECT shows the conflict.
	connect(t, cluster, "eu-a-1").requireRows("50", "SELECT balance FROM owners WHERE home = 'eu' AND id = 1")
	c.requireCode("40001", "COMMIT")
	c.requireRows("", "SELECT id FROM owners WHERE home = 'eu' AND id = 7")
	c.query("INSERT INTO cards SELECT home, id, 1, name FROM owners WHERE home = 'eu' AND id = 1")
	c.requireRows("Ann", "SELECT name FROM cards WHERE home = 'eu' AND owner_id = 1")
	c.requireRows("Bob", "UPDATE owners SET code = 0 WHERE home = 'eu' AND id = 2 RETURNING name")
	require.Equal(t, resolvedCount, countResolved(), "these transactions need a replay")

	const sessionCount, statementCount = 6, 20
	var withdrawalCount atomic.Int64
	var group sync.WaitGroup
	for i := range sessionCount {
		session := connect(t, cluster, fmt.Sprintf("eu-%c-%d", 'a'+i%3, 1+i%2))
		group.Go(func() {
			for range statementCount {
				tag, err := session.Exec(t.Context(), "UPDATE owners SET balance = balance - 1 WHERE home = 'eu' AND id = 1 AND balance >= 1")
				assert.Contains(t, []string{"<nil>", "55R01"}, getCode(err))
				withdrawalCount.Add(tag.RowsAffected())
				_, err = session.queryAvailable("UPDATE owners SET code = code + 1000000 WHERE home = 'eu' AND id = 2")
				assert.NoError(t, err)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 50, withdrawalCount.Load())
	c.requireRows("0", "SELECT balance FROM owners WHERE home = 'eu' AND id = 1")
	c.requireRows(strconv.Itoa(sessionCount*statementCount*1_000_000), "SELECT code FROM owners WHERE home = 'eu' AND id = 2")
	checkRepairs(t, cluster)
	checkVerdicts(t, cluster)
	waitUntil(t, "the gateway has verified a write set", func() bool { return readMetric(t, gateway, "domicile_verified_write_sets_total") > 0 })
	requireEqualDigests(t, cluster)
}

// checkRepairs increments one row concurrently. Each statement also draws from a sequence and computes a personal value.
func checkRepairs(t *testing.T, cluster *devtest.Cluster) {
	sessions := []client{connect(t, cluster, "eu-a-1"), connect(t, cluster, "eu-a-1"), connect(t, cluster, "eu-a-1")}
	c := sessions[0]
	c.query(`CREATE SEQUENCE tickets; CREATE TABLE counters (home region, id bigint, n bigint, ticket bigint, name personal.text, label personal.text, PRIMARY KEY (home, id))`)
	c.query("INSERT INTO counters VALUES ('eu', 1, 0, 0, 'Cleo', NULL)")
	var numbers []int
	waitUntil(t, "the leader has repaired five records", func() bool {
		returned := make([]int, len(sessions))
		var group sync.WaitGroup
		for i, session := range sessions {
			group.Go(func() {
				text, err := session.queryAvailable(`UPDATE counters SET n = n + 1, ticket = nextval('tickets'), label = upper(name) WHERE home = 'eu' AND id = 1 RETURNING n || '/' || ticket`)
				number, ticket, _ := strings.Cut(text, "/")
				current, _ := session.queryAvailable("SELECT currval('tickets')")
				assert.NoError(t, err)
				assert.Equal(t, ticket, current)
				returned[i], _ = strconv.Atoi(number)
			})
		}
		group.Wait()
		numbers = append(numbers, returned...)
		return readMetric(t, cluster.GetNode("eu-a-1"), "domicile_repaired_commits_total") >= 5
	})
	for index, number := range slices.Sorted(slices.Values(numbers)) {
		require.Equal(t, index+1, number)
	}
	c.requireRows(strconv.Itoa(len(numbers)), "SELECT n FROM counters WHERE home = 'eu' AND id = 1")
	c.requireRows("CLEO", "SELECT label FROM counters WHERE home = 'eu' AND id = 1")
}

func checkVerdicts(t *testing.T, cluster *devtest.Cluster) {
	c, abroad := connect(t, cluster, "eu-a-1"), connect(t, cluster, "us-b-1")
	countValidated := func() float64 { return readMetric(t, cluster.GetNode("eu-a-1"), "domicile_validated_commits_total") }
	abroad.query("INSERT INTO owners VALUES ('us', 1, 1, 1000000, 'Dan'), ('us', 2, -2, 0, 'Eli')")
	id := 5000
	for _, format := range []string{
		"UPDATE owners SET code = %d WHERE home = 'us' AND id = 1 RETURNING code",
		"UPDATE owners SET balance = balance - 1 WHERE home = 'us' AND id = 1; INSERT INTO owners VALUES ('eu', %[1]d, %[1]d, 1, 'Fay') RETURNING code",
	} {
		before := countValidated()
		waitUntil(t, "the logs have the verdicts of "+format, func() bool {
			id++
			c.requireRows(strconv.Itoa(id), fmt.Sprintf(format, id))
			return countValidated() > before
		})
	}
	c.requireRows("Fay", fmt.Sprintf("SELECT name FROM owners WHERE home = 'eu' AND id = %d", id))

	validatedCount := countValidated()
	c.query("INSERT INTO cards SELECT home, id, 1, name FROM owners WHERE home = 'us' AND id = 1")
	c.requireRows("Bob", "UPDATE owners SET code = 2 WHERE home = 'us' AND id = 1; UPDATE owners SET code = 0 WHERE home = 'eu' AND id = 2 RETURNING name")
	require.Equal(t, validatedCount, countValidated(), "these transactions need a replay")
	// The home of these two rows measures their personal values before its log gets the record.
	waitUntil(t, "the logs have the verdicts of a record with measured values", func() bool {
		id++
		c.query(fmt.Sprintf("UPDATE owners SET code = 10 * %d + id WHERE home = 'us' AND id IN (1, 2)", id))
		return countValidated() > validatedCount
	})
	abroad.continueSession(c)
	abroad.requireRows("Eli", "SELECT name FROM owners WHERE home = 'us' AND id = 2")
	abroad.requireRows("Dan", "SELECT name FROM cards WHERE home = 'us' AND owner_id = 1")
}

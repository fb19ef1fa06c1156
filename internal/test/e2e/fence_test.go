package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const viewMetric = "domicile_view_number"

// startWideAreaCluster returns eu, us and br with real delays, and a connection to each that sees
// accounts 1 to 8 of every home, with a balance of 0.
func startWideAreaCluster(t *testing.T) (cluster *devtest.Cluster, eu, us, br client) {
	cluster = devtest.Start(t, devtest.Options{Settings: devcluster.Settings{RTT: devcluster.RTTZalenta}})
	eu, us, br = connect(t, cluster, "eu"), connect(t, cluster, "us"), connect(t, cluster, "br")
	eu.query(schema)
	var rows []string
	for id := 1; id <= 8; id++ {
		rows = append(rows, fmt.Sprintf("('eu', %d, 0), ('us', %[1]d, 0), ('br', %[1]d, 0)", id))
	}
	eu.query("INSERT INTO accounts VALUES " + strings.Join(rows, ", "))
	us.continueSession(eu)
	br.continueSession(eu)
	return cluster, eu, us, br
}

// formatIncrement returns a statement that reads and writes account id of two homes, so that it is no
// bounded add and waits for every earlier writer.
func formatIncrement(first, second string, id int) string {
	return fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE home IN ('%s', '%s') AND id = %d RETURNING balance", first, second, id)
}

// incrementCounts is what one client saw of its increments.
type incrementCounts struct {
	committed atomic.Int64
	lastCode  string
}

// runIncrements increments account id of eu and us until an error, apart from 55R01 before the cut.
func (counts *incrementCounts) runIncrements(t *testing.T, c client, id int, isCut *atomic.Bool) {
	for t.Context().Err() == nil {
		_, err := c.tryQuery(formatIncrement("eu", "us", id))
		if counts.lastCode = getCode(err); err == nil {
			counts.committed.Add(1)
		} else if counts.lastCode != "55R01" || isCut.Load() {
			return
		}
	}
}

// Eight clients increment pairs of accounts in eu and us while eu, the global log's preferred leader,
// is cut off.
func TestFenceSettlesTransactionsInFlightAcrossACut(t *testing.T) {
	cluster, eu, us, br := startWideAreaCluster(t)
	var counts [8]incrementCounts
	var isCut atomic.Bool
	var clients sync.WaitGroup
	isCutOff := func(index int) bool { return index < len(counts)/2 }
	for i := range counts {
		c := connect(t, cluster, map[bool]string{true: "eu", false: "us"}[isCutOff(i)])
		c.continueSession(eu)
		c.query("SET statement_timeout = " + map[bool]string{true: "'8s'", false: "'120s'"}[isCutOff(i)])
		clients.Go(func() {
			// Starting at different times puts the clients in different phases of the commit.
			time.Sleep(time.Duration(i) * 30 * time.Millisecond)
			counts[i].runIncrements(t, c, i+1, &isCut)
		})
	}
	for i := range counts {
		waitUntil(t, "every client has committed", func() bool { return counts[i].committed.Load() >= 3 })
	}
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	isCut.Store(true)
	cutAt := time.Now()

	// The majority commits on the same rows while the cut lasts.
	waitUntil(t, "the rows are not in doubt", func() bool {
		_, err := us.queryAvailable("UPDATE accounts SET balance = balance + 1000 WHERE home IN ('us', 'br') RETURNING balance")
		require.Contains(t, []string{getCode(nil), "55P03"}, getCode(err))
		return err == nil
	})
	t.Logf("the majority committed on the same rows %v after the cut", time.Since(cutAt))
	clients.Wait()
	inDoubtCount := 0
	for i := range counts {
		if isCutOff(i) && counts[i].lastCode == "40003" {
			inDoubtCount++
		} else {
			require.Equal(t, "55R01", counts[i].lastCode, "client %d", i)
		}
	}
	require.Positive(t, inDoubtCount)
	require.Greater(t, readMetric(t, cluster.GetNode("us"), viewMetric), 1.0)
	eu.query("INSERT INTO tickets VALUES ('eu', 1)")
	br.query("INSERT INTO global.rates VALUES ('tax', 1)")
	// The freeze and the fence survive a restart of the majority.
	for _, region := range []string{"us", "br"} {
		_, err := cluster.Kill(region)
		require.NoError(t, err)
		_, err = cluster.Start(region)
		require.NoError(t, err)
	}

	require.NoError(t, cluster.Heal(t.Context()))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	eu.query("UPDATE accounts SET balance = balance WHERE home IN ('eu', 'us')")
	for i := range counts {
		balance, err := strconv.ParseInt(eu.query(fmt.Sprintf("SELECT balance FROM accounts WHERE home = 'eu' AND id = %d", i+1)), 10, 64)
		require.NoError(t, err)
		if committed := counts[i].committed.Load(); counts[i].lastCode != "40003" || balance != committed+1 {
			require.Equal(t, committed, balance, "client %d", i)
		}
		eu.requireRows(fmt.Sprint(balance+1000), fmt.Sprintf("SELECT balance FROM accounts WHERE home = 'us' AND id = %d", i+1))
	}
	requireEqualDigests(t, cluster)
}

func TestOneCutLinkStopsNothingAndChangesNoView(t *testing.T) {
	cluster, eu, _, br := startWideAreaCluster(t)
	waitUntil(t, "all regions are in the view", func() bool { return int(readMetric(t, cluster.GetNode("us"), viewMetric))%2 == 1 })
	view := readMetric(t, cluster.GetNode("us"), viewMetric)
	require.NoError(t, cluster.Cut(t.Context(), "eu", "br"))
	for range 8 {
		eu.query(formatIncrement("eu", "br", 1))
		br.query(formatIncrement("eu", "br", 1))
	}
	br.query("INSERT INTO global.rates VALUES ('tax', 1)")
	br.query("INSERT INTO people VALUES ('br', 1, 'Ana', '555', 0); " + formatIncrement("eu", "br", 1))
	eu.continueSession(br)
	eu.requireRows("17;17", "SELECT balance FROM accounts WHERE home IN ('eu', 'br') AND id = 1")
	eu.requireRows("1", "SELECT percent FROM global.rates")
	requireEqualDigests(t, cluster)
	require.Equal(t, view, readMetric(t, cluster.GetNode("us"), viewMetric))
}

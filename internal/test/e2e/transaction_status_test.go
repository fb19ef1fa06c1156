package e2e

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// getTicket returns the DETAIL of a 40003 error, or "".
func getTicket(err error) string {
	if pgError, isPgError := errors.AsType[*pgconn.PgError](err); isPgError && pgError.Code == "40003" {
		return pgError.Detail
	}
	return ""
}

func buildStatusQuery(ticket string) string {
	return "SELECT domicile.transaction_status('" + ticket + "')"
}

func (c client) awaitFinalStatus(ticket string) (status string) {
	c.t.Helper()
	waitUntil(c.t, "the status is final", func() bool {
		status = c.query(buildStatusQuery(ticket))
		return status != "pending"
	})
	return status
}

// Short timeouts and faults leave local, cross-border and global inserts in doubt. A status, asked at
// once or after every node has restarted, must say whether the row exists.
func TestTransactionStatusMatchesTheRowsUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "br"}, NodesPerZone: 2, Partitions: 2, RTT: devcluster.RTTZalenta, CheckpointInterval: time.Second,
	}})
	c, startedAt := connect(t, cluster, "eu"), time.Now()
	c.query(schema)
	urls := []string{cluster.GetNode("eu-a-1").SQLURL, cluster.GetNode("eu-b-2").SQLURL, cluster.GetNode("eu-c-1").SQLURL}
	type doubtfulInsert struct{ countQuery, ticket, firstStatus string }
	var mutex sync.Mutex
	var inserts []doubtfulInsert
	insert := func(url, timeout, statement, countQuery string) {
		_, err := executeOnce(t.Context(), url, "SET statement_timeout = '"+timeout+"'; "+statement)
		if doubtful := (doubtfulInsert{countQuery, getTicket(err), "pending"}); doubtful.ticket != "" {
			if results, err := executeOnce(t.Context(), urls[1], buildStatusQuery(doubtful.ticket)); err == nil {
				doubtful.firstStatus = string(results[0].Rows[0][0])
			}
			mutex.Lock()
			defer mutex.Unlock()
			inserts = append(inserts, doubtful)
		}
	}
	waitUntil(t, "a global write is in doubt", func() bool {
		name := time.Now().UnixNano()
		insert(urls[0], "50ms", fmt.Sprintf("INSERT INTO global.rates VALUES ('%d', 1)", name), fmt.Sprintf("SELECT count(*) FROM global.rates WHERE name = '%d'", name))
		return inserts != nil
	})
	inserts[0].firstStatus = c.awaitFinalStatus(inserts[0].ticket)
	runClientsDuring(4, func(id int) {
		// Every fifth insert violates the CHECK constraint.
		home, timeout := []string{"eu", "br"}[id%2], []string{"2ms", "100ms", "10ms", "600ms"}[id%4]
		insert(urls[id%3], timeout, fmt.Sprintf("INSERT INTO accounts VALUES ('%s', %d, %d)", home, id, id%5-1),
			fmt.Sprintf("SELECT count(*) FROM accounts WHERE home = '%s' AND id = %d", home, id))
	}, func() { injectCutAndKills(t, cluster) })
	waitForCheckpoints(t, cluster, 2)
	restartAllNodes(t, cluster)

	counts := map[string]int{}
	eu, br := connect(t, cluster, "eu-c-2"), connect(t, cluster, "br")
	for i, doubtful := range inserts {
		status := eu.awaitFinalStatus(doubtful.ticket)
		require.Contains(t, []string{"pending", status}, doubtful.firstStatus)
		eu.requireRows(map[string]string{"committed": "1", "aborted": "0"}[status], doubtful.countQuery)
		if counts[status]++; i < 3 {
			br.requireRows(status, buildStatusQuery(doubtful.ticket))
		}
	}
	t.Logf("statuses: %v", counts)
	require.Positive(t, counts["committed"])
	require.Positive(t, counts["aborted"])

	eu.requireRows("NULL", "SELECT domicile.transaction_status(NULL)")
	eu.requireCode("22023", buildStatusQuery(inserts[0].ticket[2:]))
	eu.requireCode("0A000", "INSERT INTO tickets VALUES ('eu', 1); "+buildStatusQuery(inserts[0].ticket))
	eu.requireRows(inserts[0].firstStatus, "BEGIN; "+buildStatusQuery(inserts[0].ticket))
	eu.query("COMMIT")

	// These two name a global record that never reached its log. The log is idle, so only an era that the
	// question itself opens can prove that.
	buildLostTicket := func(age time.Duration) string {
		header := txn.Header{ID: txn.ID{Origin: 1}, Homes: txn.NewHomeSet(txn.Global), Expiry: executor.ReadClock().Add(-age)}
		return (&txnstatus.Ticket{Header: header}).String()
	}
	// An expiry before the cluster's start would name a record of another cluster.
	time.Sleep(time.Until(startedAt.Add(sequencer.GlobalExpirySlack)))
	require.Equal(t, "aborted", eu.awaitFinalStatus(buildLostTicket(sequencer.GlobalExpirySlack-2*time.Second)))
	eu.requireCode("55000", buildStatusQuery(buildLostTicket(txnstatus.Retention+time.Hour)))

	node := cluster.GetNode("eu-c-2")
	keptCount := readMetric(t, node, "domicile_kept_outcomes")
	for id := range 100 {
		eu.query(fmt.Sprintf("INSERT INTO tickets VALUES ('eu', %d)", id))
	}
	require.LessOrEqual(t, readMetric(t, node, "domicile_kept_outcomes"), keptCount+1, "reported outcomes must not accumulate")
}

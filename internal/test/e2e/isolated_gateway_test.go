package e2e

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestIsolatedGatewayGrantsNoRowLock(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	holder, isolated := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	holder.query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
	const takeJob = "SELECT id FROM jobs FOR UPDATE SKIP LOCKED"
	isolated.query("BEGIN; SELECT FROM jobs")
	holder.requireRows("1", "BEGIN; "+takeJob)
	require.NoError(t, cluster.Cut(t.Context(), "eu-b", ""))
	// The node may have led the log, and then knows the holder until its lease expires.
	waitUntil(t, "the lock is refused", func() bool {
		rows, err := isolated.tryQuery(takeJob)
		require.Empty(t, rows)
		if err != nil {
			require.Equal(t, "55R01", getCode(err), err)
		}
		return err != nil
	})
}

func TestClientWithAListOfHostsSkipsAnIsolatedGateway(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	earlier := connect(t, cluster, "eu-a")
	earlier.query("CREATE TABLE rides (id int)")
	require.NoError(t, cluster.Cut(t.Context(), "eu-a", ""))
	var isolated client
	waitUntil(t, "a new session is that of a standby", func() bool {
		if isolated.Conn != nil {
			require.NoError(t, isolated.Close(t.Context()))
		}
		isolated = connect(t, cluster, "eu-a")
		return isolated.PgConn().ParameterStatus("in_hot_standby") == "on"
	})
	isolated.requireRows("0", "RESET ALL; SET domicile.read_mode = 'stale'; SELECT count(*) FROM rides")
	require.Equal(t, "off", earlier.PgConn().ParameterStatus("in_hot_standby"))

	config, err := pgx.ParseConfig(cluster.GetNode("eu-a").SQLURL)
	require.NoError(t, err)
	next := connect(t, cluster, "eu-b").Config()
	config.Fallbacks = []*pgconn.FallbackConfig{{Host: next.Host, Port: next.Port}}
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer func() { _ = connection.Close(t.Context()) }()
	client{t, connection}.query("INSERT INTO rides VALUES (1)")

	require.NoError(t, cluster.Heal(t.Context()))
	waitUntil(t, "the session can write", func() bool { return isolated.query("SHOW transaction_read_only") == "off" })
	require.Equal(t, "off", isolated.PgConn().ParameterStatus("in_hot_standby"))
}

// In two of the three cuts, one of the gateways has no direct link to the leader.
func TestRowLocksTakeTheDetourAroundACutLinkBetweenZones(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu").query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
	const takeJob = "BEGIN; SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
	for _, zones := range [][2]string{{"eu-a", "eu-b"}, {"eu-b", "eu-c"}, {"eu-c", "eu-a"}} {
		first, second := connect(t, cluster, zones[0]), connect(t, cluster, zones[1])
		require.NoError(t, cluster.Cut(t.Context(), zones[0], zones[1]))
		first.requireRows("1", takeJob)
		second.requireRows("2", takeJob)
		require.NoError(t, cluster.Heal(t.Context()))
		for _, session := range []client{first, second} {
			session.query("ROLLBACK")
		}
		first.query("BEGIN; SELECT FROM jobs FOR UPDATE")
		first.query("ROLLBACK")
	}
}

func TestIsolatedGatewayReportsNoCommittedTransactionAsPending(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	writer, isolated := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	writer.query("CREATE TABLE totals (home region, id int, PRIMARY KEY (home, id))")
	require.NoError(t, cluster.Cut(t.Context(), "eu-b", ""))
	require.NoError(t, cluster.Delay(t.Context(), "us", 100*time.Millisecond))
	var ticket string
	waitUntil(t, "a write commits after its 40003", func() bool {
		_, err := writer.tryQuery("SET statement_timeout = 100; INSERT INTO totals VALUES ('eu', 1), ('us', 1) ON CONFLICT DO NOTHING")
		writer.query("RESET statement_timeout")
		ticket = getTicket(err)
		return ticket != "" && writer.awaitFinalStatus(ticket) == "committed"
	})
	// The second ticket is that of a commit whose results were lost.
	lostResults, _ := txnstatus.ParseTicket(ticket)
	lostResults.IsCommitted = true
	for _, id := range []string{ticket, lostResults.String()} {
		writer.requireRows("committed", buildStatusQuery(id))
		status, err := isolated.tryQuery(buildStatusQuery(id))
		require.Equal(t, "55R01", getCode(err), "the status is %q", status)
	}
}

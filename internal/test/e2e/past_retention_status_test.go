package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// br copies the rows of world after the cut, so only the other regions have replayed the time of its write.
func TestStatusOfAWorldWriteOutlastsACutPastRetention(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{RegionRetentionMiB: 1}})
	br := connect(t, cluster, "br")
	br.query(schema)
	br.query("SET statement_timeout = '3s'")
	const update = "UPDATE accounts SET balance = 1 WHERE home = 'world' AND id = 1"
	var writeErr error
	waitUntil(t, "the write has an unknown outcome", func() bool {
		require.NoError(t, cluster.Heal(t.Context()))
		if _, err := br.tryQuery("INSERT INTO accounts VALUES ('world', 1, 0) ON CONFLICT (home, id) DO UPDATE SET balance = 0"); err != nil {
			return false
		}
		require.NoError(t, cluster.Cut(t.Context(), "br", ""))
		_, writeErr = br.tryQuery(update)
		return getCode(writeErr) == "40003"
	})
	var unknownOutcome *pgconn.PgError
	require.ErrorAs(t, writeErr, &unknownOutcome)
	waitUntil(t, "the logs have dropped batches that br lacks", func() bool { return readMetric(t, cluster.GetNode("eu"), "domicile_log_gap_seconds") > 15 })
	require.NoError(t, cluster.Heal(t.Context()))
	waitUntil(t, "br has copied world", func() bool {
		_, err := br.tryQuery("INSERT INTO accounts VALUES ('world', 2, 0) ON CONFLICT DO NOTHING")
		return err == nil
	})

	var status string
	waitUntil(t, "the status is final", func() bool {
		var err error
		status, err = br.tryQuery("SELECT domicile.transaction_status('" + unknownOutcome.Detail + "')")
		require.NotEqual(t, "55000", getCode(err))
		return err == nil && status != "pending"
	})
	connect(t, cluster, "eu").requireRows(status, "SELECT CASE balance WHEN 1 THEN 'committed' ELSE 'aborted' END FROM accounts WHERE home = 'world' AND id = 1")
}

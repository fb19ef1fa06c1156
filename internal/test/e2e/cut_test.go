package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestCutOffRegionKeepsItsOwnRowsAndRefusesOthers(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{})
	eu, br := connect(t, cluster, "eu"), connect(t, cluster, "br")
	eu.query(schema)
	eu.query("INSERT INTO accounts VALUES ('eu', 1, 10), ('br', 1, 10), ('us', 1, 10)")
	br.continueSession(eu)
	br.requireRows("30", "SELECT sum(balance) FROM accounts")

	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	for _, c := range []client{eu, br} {
		// A fresh read across the cut needs the other log to reach the session's newer local write.
		c.query("UPDATE accounts SET balance = balance + 1 WHERE id = 1 AND home = '" + map[client]string{eu: "eu", br: "br"}[c] + "'")
		waitUntil(t, "the cut is detected", func() bool {
			_, err := c.tryQuery("SELECT sum(balance) FROM accounts")
			return getCode(err) == "55R01"
		})
		_, err := c.tryQuery("UPDATE accounts SET balance = 0")
		require.Equal(t, "55R01", getCode(err))
	}
	_, err := br.tryQuery("INSERT INTO global.rates VALUES ('tax', 1)")
	require.Equal(t, "55R01", getCode(err))
	eu.query("UPDATE accounts SET balance = balance + 1 WHERE home IN ('eu', 'us') AND id = 1")
	eu.query("SET domicile.read_mode = 'stale'")
	eu.requireRows("10", "SELECT balance FROM accounts WHERE home = 'br' AND id = 1")

	require.NoError(t, cluster.Heal(t.Context()))
	br.continueSession(eu)
	br.requireRows("br|11;eu|12;us|11", "SELECT home, balance FROM accounts ORDER BY home")
	requireEqualDigests(t, cluster)
}

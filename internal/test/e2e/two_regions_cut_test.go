package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestFenceClosesWhileTwoOfFiveRegionsAreCutOff(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "in", "br", "jp"}}})
	eu, br := connect(t, cluster, "eu"), connect(t, cluster, "br")
	eu.query(schema)
	eu.query("INSERT INTO accounts VALUES ('eu', 1, 0), ('br', 1, 0), ('br', 2, 0), ('jp', 2, 0)")
	br.continueSession(eu)
	// The links of br are last, so that eu's gateway still hears of it when the transaction starts.
	for _, majority := range []string{"eu", "us", "in"} {
		require.NoError(t, cluster.Cut(t.Context(), "jp", majority))
	}
	for _, majority := range []string{"in", "us", "eu"} {
		require.NoError(t, cluster.Cut(t.Context(), "br", majority))
	}
	eu.query("SET statement_timeout = '5s'")
	_, err := eu.tryQuery(formatIncrement("eu", "br", 1))
	require.Error(t, err)
	eu.query("RESET statement_timeout")
	waitUntil(t, "the row in eu is not in doubt", func() bool {
		_, err := eu.tryQuery(formatIncrement("eu", "eu", 1))
		return err == nil
	})

	// The minority cannot certify a record, so it must refuse it and leave its rows usable.
	waitUntil(t, "br has noticed the cut", func() bool {
		_, err := br.tryQuery("SELECT balance FROM accounts WHERE home = 'eu' AND id = 2")
		return getCode(err) == "55R01"
	})
	_, err = br.tryQuery(formatIncrement("br", "jp", 2))
	require.Equal(t, "55R01", getCode(err))
	br.requireRows("1", formatIncrement("br", "br", 2))

	require.NoError(t, cluster.Heal(t.Context()))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	br.query("UPDATE accounts SET balance = balance")
	br.requireRows("0;1;1;0", "SELECT balance FROM accounts ORDER BY id, home::text")
	requireEqualDigests(t, cluster)
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The write at us sorts before the write at eu, so no snapshot has the second without the first.
func TestFreshReadOfAnotherHomeFollowsTheRegionsWrites(t *testing.T) {
	t.Parallel()
	const foreignRead = "SELECT balance FROM accounts WHERE home = 'us' AND id = 1"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	writer, reader, us := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b"), connect(t, cluster, "us-a")
	writer.query(`CREATE TABLE accounts (home region, id bigint, balance bigint, PRIMARY KEY (home, id));
		CREATE TABLE global.rates (id bigint PRIMARY KEY)`)
	writer.query("INSERT INTO accounts VALUES ('eu', 1, 10), ('us', 1, 10)")
	us.continueSession(writer)
	us.requireRows("10", foreignRead)
	reader.requireRows("10", foreignRead)

	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	us.query("UPDATE accounts SET balance = 11 WHERE home = 'us' AND id = 1")
	writer.continueSession(us)
	writer.query("UPDATE accounts SET balance = 11 WHERE home = 'eu' AND id = 1")
	rows, err := reader.tryQuery(foreignRead)
	require.Equal(t, "55R01", getCode(err), rows)
	reader.requireRows("0", "SELECT count(*) FROM global.rates")
	for _, mode := range []string{"session", "stale"} {
		reader.query("SET domicile.read_mode = '" + mode + "'")
		reader.requireRows("10", foreignRead)
	}

	require.NoError(t, cluster.Heal(t.Context()))
	reader.query("SET domicile.read_mode = 'fresh'")
	reader.requireRows("11", foreignRead)
}

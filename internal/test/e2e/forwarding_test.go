package e2e

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The owner has often not applied the last commit when a statement arrives.
func TestForwardedStatementsSeeAcknowledgedChanges(t *testing.T) {
	const userCount = 30
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2}})
	var clients []client
	for _, name := range []string{"eu-a-1", "eu-b-1", "eu-c-1"} {
		clients = append(clients, connect(t, cluster, name))
	}
	runQuery := func(c client, format string, arguments ...any) string {
		rows, err := c.queryAvailable(fmt.Sprintf(format, arguments...))
		require.NoError(t, err)
		return rows
	}
	runQuery(clients[0], "CREATE TABLE users (home region, id int, name personal.text, score int, PRIMARY KEY (home, id))")
	for id := range userCount {
		writer, reader := clients[id%3], clients[(id+1+id/3%2)%3]
		runQuery(writer, "INSERT INTO users VALUES ('eu', %d, 'canary', %[1]d)", id)
		require.Equal(t, "canary", runQuery(reader, "SELECT name FROM users WHERE home = 'eu' AND id = %d", id))
		for score := range 5 {
			runQuery(writer, "UPDATE users SET score = %d WHERE home = 'eu' AND id = %d", score, id)
			require.Equal(t, strconv.Itoa(score), runQuery(reader, "SELECT score FROM users WHERE home = 'eu' AND id = %d", id))
		}
		runQuery(writer, "CALL domicile.erase('users', 'eu', %d)", id)
		require.NotContains(t, runQuery(reader, "SELECT name FROM users WHERE home = 'eu' AND id = %d", id), "canary")
	}
	require.Positive(t, sumMetric(t, cluster, "domicile_forwarded_statements_served_total"))

	// Without a quorum there is no erasure barrier, which a statement that lacks a privilege does not need.
	guest := clients[0]
	for _, text := range []string{"CREATE ROLE guest", "SET ROLE guest", "SET domicile.read_mode = 'session'"} {
		guest.query(text)
	}
	for _, zone := range []string{"eu-b", "eu-c"} {
		_, err := cluster.Kill(zone)
		require.NoError(t, err)
	}
	for id := range userCount {
		_, err := guest.tryQuery(fmt.Sprintf("SELECT name FROM users WHERE home = 'eu' AND id = %d", id))
		require.Equal(t, "42501", getCode(err), "%v", err)
	}
}

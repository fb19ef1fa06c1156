package e2e

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The owner runs a statement before the gateway knows the read index, and has often not applied the last commit by then.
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
}

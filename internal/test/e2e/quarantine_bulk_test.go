package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The transaction in doubt inserts 5,000 even IDs, which is more than a quarantine lists.
func TestBulkWriteInDoubtBlocksOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}, NodesPerZone: 2}})
	payer := connect(t, cluster, "eu-a-1")
	payer.query(schema)
	payer.query("INSERT INTO accounts SELECT 'eu', id, 0 FROM generate_series(5001, 5019, 2) id; INSERT INTO accounts VALUES ('br', 1, 0)")
	payer.query("SET statement_timeout = '5s'")
	const credit = "UPDATE accounts SET balance = balance + 1 WHERE home = 'br' AND id = 1"
	// A gateway submits to br for only 300 ms after the cut. A later attempt gets 55R01, and leaves nothing.
	waitUntil(t, "the insert is in doubt", func() bool {
		require.NoError(t, cluster.Heal(t.Context()))
		payer.query(credit)
		require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
		_, writeErr := payer.tryQuery("INSERT INTO accounts SELECT 'eu', id, 0 FROM generate_series(2, 10000, 2) id; " + credit)
		_, readErr := payer.tryQuery("SELECT balance FROM accounts WHERE home = 'eu' AND id = 2")
		return getCode(writeErr) == "40003" && getCode(readErr) == "55P03"
	})

	for _, gateway := range []string{"eu-a-1", "eu-a-2"} {
		c := connect(t, cluster, gateway)
		for id := 5001; id < 5020; id += 2 {
			_, err := c.tryQuery(fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE home = 'eu' AND id = %d", id))
			require.NoError(t, err)
			_, err = c.tryQuery(fmt.Sprintf("UPDATE accounts SET balance = balance * 2 WHERE home = 'eu' AND id > %d AND id < %d", id-1, id+1))
			require.NoError(t, err)
			c.requireCode("55P03", fmt.Sprintf("INSERT INTO accounts VALUES ('eu', %d, 0)", id+1))
			c.requireCode("55P03", fmt.Sprintf("UPDATE accounts SET balance = 0 WHERE home = 'eu' AND id BETWEEN %d AND %d", id, id+2))
		}
	}
	payer.requireRows("6", "SELECT balance FROM accounts WHERE home = 'eu' AND id = 5001")
}

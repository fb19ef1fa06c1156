package knownissues

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

// openReplication returns a replication connection to eu. The caller closes it.
func (c *cluster) openReplication() *pgconn.PgConn {
	connection, err := feedreplica.Connect(c.t.Context(), c.GetNode("eu").SQLURL)
	require.NoError(c.t, err)
	return connection
}

// describeConsumerRows returns a violation unless a consumer has the expected rows.
func describeConsumerRows(actual []string, expected ...string) string {
	if slices.Equal(actual, expected) {
		return ""
	}
	return fmt.Sprintf("the consumer has %v", actual)
}

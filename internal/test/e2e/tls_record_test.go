package e2e

import (
	"crypto/tls"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The asynchronous API of libpq can hang on a larger record.
func TestTLSRecordsAreNoLargerThanThoseOfPostgreSQL(t *testing.T) {
	t.Parallel()
	const resultSize, maxRecordSize = 1_000_000, 8192
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone, Secure: true}})
	connection := connect(t, cluster, "eu").PgConn()
	connection.Frontend().Send(&pgproto3.Query{String: "SELECT repeat('x', 1000) FROM generate_series(1, 1000)"})
	require.NoError(t, connection.Frontend().Flush())
	socket, buffer := connection.Conn().(*tls.Conn), make([]byte, 4*maxRecordSize)
	for receivedCount := 0; receivedCount < resultSize; {
		recordSize, err := socket.Read(buffer) // it returns one record
		require.NoError(t, err)
		require.LessOrEqual(t, recordSize, maxRecordSize)
		receivedCount += recordSize
	}
}

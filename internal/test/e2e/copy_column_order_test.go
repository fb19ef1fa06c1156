package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// copyAcrossMigration sends text, which has a COPY FROM, calls migrate after CopyInResponse, and then sends data. It
// returns the SQLSTATE of the request, or "".
func (c client) copyAcrossMigration(text, data string, migrate func()) (code string) {
	c.t.Helper()
	frontend := c.PgConn().Frontend()
	frontend.Send(&pgproto3.Query{String: text})
	for {
		require.NoError(c.t, frontend.Flush())
		message, err := c.PgConn().ReceiveMessage(c.t.Context())
		require.NoError(c.t, err)
		switch message := message.(type) {
		case *pgproto3.CopyInResponse:
			migrate()
			frontend.Send(&pgproto3.CopyData{Data: []byte(data)})
			frontend.Send(&pgproto3.CopyDone{})
		case *pgproto3.ErrorResponse:
			code = message.Code
		case *pgproto3.ReadyForQuery:
			return code
		}
	}
}

func TestCopyUsesTheColumnOrderOfTheTableThatItWrites(t *testing.T) {
	t.Parallel()
	const (
		create  = "DROP TABLE IF EXISTS transfers; CREATE TABLE transfers (payer int, payee int)"
		reorder = "DROP TABLE transfers; CREATE TABLE transfers (payee int, payer int)"
		copyAll = "COPY transfers FROM STDIN"
		data    = "1\t2\n"
	)
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, Capture: true}})

	for _, test := range []struct{ name, text, migration, expectedCode, expectedRows string }{
		{"reordered columns", copyAll, reorder, "40001", ""},
		{"reordered columns in a block", "BEGIN; SELECT 1; " + copyAll + "; COMMIT", reorder, "40001", ""},
		{"a column list", "COPY transfers (payer, payee) FROM STDIN", reorder, "", "1|2"},
		{"an added column", copyAll, "ALTER TABLE transfers ADD COLUMN note text", "", "1|2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			migrator, loader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-c")
			loader.query(create)
			require.Equal(t, test.expectedCode, loader.copyAcrossMigration(test.text, data, func() { migrator.query(test.migration) }))
			migrator.requireRows(test.expectedRows, "SELECT payer, payee FROM transfers")
		})
	}

	for _, mode := range []string{"session", "stale"} {
		t.Run("a lagging gateway in mode "+mode, func(t *testing.T) {
			migrator, loader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-c")
			loader.query(create)
			loader.query("SET domicile.read_mode = " + mode)
			require.NoError(t, cluster.Delay(t.Context(), "eu-c", 60*time.Millisecond))
			t.Cleanup(func() { require.NoError(t, cluster.Heal(context.Background())) })
			migrator.query(reorder)
			_, err := loader.PgConn().CopyFrom(t.Context(), strings.NewReader(data), copyAll)
			require.NoError(t, err)
			migrator.requireRows("1|2", "SELECT payee, payer FROM transfers")
		})
	}
}

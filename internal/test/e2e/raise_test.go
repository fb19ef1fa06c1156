package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// testRaisedErrors raises the codes that the gateway uses as signals. The token shows that a write was sequenced.
func testRaisedErrors(t *testing.T, open func(*testing.T, string) client) {
	c := open(t, "eu")
	var notices []string
	config := c.Config()
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { notices = append(notices, notice.Message) }
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
	listener := client{t: t, Conn: connection}
	listener.continueSession(c)

	for _, code := range []string{"40001", "42501", "0A000", "54000", "57014"} {
		raise := "RAISE NOTICE 'before'; RAISE SQLSTATE '" + code + "'; END $$"
		notices = nil
		listener.requireCode(code, "DO $$ BEGIN "+raise)
		token := listener.query("SHOW domicile.session_token")
		listener.requireCode(code, "DO $$ BEGIN INSERT INTO tickets VALUES ('eu', -1); "+raise)
		require.Greater(t, listener.query("SHOW domicile.session_token"), token, code)
		listener.query("BEGIN; SELECT 1")
		listener.requireCode(code, "DO $$ BEGIN "+raise)
		listener.query("ROLLBACK")
		require.Equal(t, []string{"before", "before", "before"}, notices, code)
	}
	listener.requireRows("", "SELECT id FROM tickets WHERE home = 'eu' AND id = -1")
	listener.requireCode("42501", "CALL domicile.finish_change(1, 1)")
}

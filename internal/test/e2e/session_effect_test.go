package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// executeWithRowLimit returns the SQLSTATE of text, or "".
func (c client) executeWithRowLimit(text string, rowLimit uint32) (code string) {
	frontend := c.PgConn().Frontend()
	frontend.SendParse(&pgproto3.Parse{Query: text})
	frontend.SendBind(&pgproto3.Bind{})
	frontend.SendExecute(&pgproto3.Execute{MaxRows: rowLimit})
	frontend.SendSync(&pgproto3.Sync{})
	require.NoError(c.t, frontend.Flush())
	for {
		received, err := c.PgConn().ReceiveMessage(c.t.Context())
		require.NoError(c.t, err)
		switch m := received.(type) {
		case *pgproto3.ErrorResponse:
			code = m.Code
		case *pgproto3.ReadyForQuery:
			return code
		}
	}
}

func TestSideEffectsAreRefusedBeforeTheyHappen(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu")

	t.Run("rows past a portal's limit", func(t *testing.T) {
		session := connect(t, c.Cluster, "eu-a")
		session.query(`CREATE SEQUENCE draws; CREATE TABLE marks (id int PRIMARY KEY);
			CREATE FUNCTION insert_mark(p int) RETURNS int LANGUAGE sql AS 'INSERT INTO marks VALUES (p) RETURNING id'`)
		for _, test := range [][2]string{
			{"SELECT insert_mark(i) FROM generate_series(10, 12) i", "0A000"},
			{"SELECT nextval('draws') FROM generate_series(1, 3)", "0A000"},
			{"SELECT nextval('draws'), insert_mark(1)", ""},
			{"INSERT INTO marks VALUES (nextval('draws')), (nextval('draws')) RETURNING id", ""},
		} {
			assert.Equal(t, test[1], session.executeWithRowLimit(test[0], 1), test[0])
		}
		session.requireRows("1;3;4", "SELECT id FROM marks ORDER BY id")
	})

	t.Run("keys that repeat a personal value", func(t *testing.T) {
		const (
			lock   = "SELECT pg_advisory_lock('+491701234567'::bigint);"
			lookup = "SELECT id FROM people WHERE home = 'eu' AND phone = '+491701234567';"
			update = "UPDATE people SET phone = '+491701234567' WHERE home = 'eu' AND id = 0;"
		)
		c.writer.query("CREATE PROCEDURE send_message(recipient text) LANGUAGE sql AS 'SELECT recipient'")
		for _, requests := range [][]string{
			{lock + lookup},
			{lock + update},
			{"BEGIN;" + lock + lookup},
			{"BEGIN", lookup, lock},
			{"SET domicile.idempotency_key = 'signup:+491701234567'", update},
			{"CALL domicile.defer('send_message', '+491701234567');" + lookup},
		} {
			session, last := connect(t, c.Cluster, "eu-a"), len(requests)-1
			for _, request := range requests[:last] {
				session.query(request)
			}
			_, err := session.tryQuery(requests[last])
			assert.Equal(t, "42501", getCode(err), requests)
			assert.Equal(t, "f", session.query("ROLLBACK; SELECT pg_advisory_unlock(491701234567)"), requests)
		}
		session := connect(t, c.Cluster, "eu-a")
		session.query("SELECT pg_advisory_xact_lock(id) FROM people WHERE '+491701234567' IS NULL OR phone = '+491701234567'")
		session.query("SET domicile.idempotency_key = 'signup:8f14e45f'")
		session.query("SELECT pg_advisory_xact_lock(4711);" + update)
	})
}

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// fetchRow sends messages, and returns the first field of the next row of portal "p", or the SQLSTATE.
func (c client) fetchRow(messages ...pgproto3.FrontendMessage) string {
	c.t.Helper()
	frontend := c.PgConn().Frontend()
	for _, message := range append(messages, &pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{}) {
		frontend.Send(message)
	}
	require.NoError(c.t, frontend.Flush())
	var fields []string
	for {
		message, err := c.PgConn().ReceiveMessage(c.t.Context())
		require.NoError(c.t, err)
		switch message := message.(type) {
		case *pgproto3.DataRow:
			fields = append(fields, string(message.Values[0]))
		case *pgproto3.ErrorResponse:
			fields = append(fields, message.Code)
		case *pgproto3.ReadyForQuery:
			return strings.Join(fields, ";")
		}
	}
}

// A transaction holds personal values in the unsent rows of a portal, and in what it has computed.
func testErasureDuringTransaction(t *testing.T, open func(*testing.T, string) client) {
	eraser, reader := open(t, "eu-a-1"), open(t, "eu-b-2")
	insertPeople := func(firstID int) (where string) {
		eraser.query(fmt.Sprintf("INSERT INTO people (home, id, name) VALUES ('eu', %d, 'a'), ('eu', %d, 'b'), ('eu', %d, 'c')", firstID, firstID+1, firstID+2))
		reader.continueSession(eraser)
		reader.query("BEGIN")
		return fmt.Sprintf(" WHERE home = 'eu' AND id BETWEEN %d AND %d", firstID, firstID+2)
	}
	erase := func(id int) { eraser.query(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", id)) }

	for i, test := range []struct{ expression, first, second string }{
		{"name", "a", "b"},
		{"upper(name)", "A", "B"},
		{"name || (SELECT name FROM people q WHERE q.home = 'eu' AND q.id = p.id + 1)", "ab", "40001"},
	} {
		firstID := 1000 + 10*i
		query := "SELECT " + test.expression + " FROM people p" + insertPeople(firstID) + " ORDER BY id"
		require.Equal(t, test.first, reader.fetchRow(&pgproto3.Parse{Query: query}, &pgproto3.Bind{DestinationPortal: "p"}))
		erase(firstID + 2)
		require.Equal(t, test.second, reader.fetchRow(), test.expression)
		if test.second != "40001" {
			require.Equal(t, "40001", reader.fetchRow(), test.expression)
		}
		reader.query("ROLLBACK")
	}

	reader.query("UPDATE people SET name = upper(name)" + insertPeople(1100))
	erase(1102)
	reader.requireRows("B", "SELECT name FROM people WHERE home = 'eu' AND id = 1101")
	reader.requireCode("40001", "SELECT name FROM people WHERE home = 'eu' AND id = 1102")
	reader.query("ROLLBACK")
}

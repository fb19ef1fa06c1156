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
		{"max(name) OVER (PARTITION BY id)", "a", "b"},
		{"(SELECT array_agg(name) FROM people q WHERE q.home = 'eu' AND q.id = p.id)", "{a}", "{b}"},
		{"string_agg(name, '') OVER (ORDER BY id)", "a", "40001"},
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

	// The transaction's memo holds the disclosed value.
	disclosure := "SELECT domicile.disclose(name) FROM people" + insertPeople(1200) + " AND id = 1200"
	reader.query("UPDATE people SET name = upper(name) WHERE home = 'eu' AND id = 1200")
	reader.requireRows("A", disclosure)
	erase(1200)
	reader.requireCode("40001", disclosure)
	reader.query("ROLLBACK")
}

// An erasure does not reach the rows of a dropped relation, which an older snapshot can still read.
func testErasureAfterDrop(t *testing.T, open func(*testing.T, string) client) {
	eraser, reader := open(t, "eu-a-1"), open(t, "eu-b-2")
	eraser.query(`CREATE TABLE authors (home region, id bigint, PRIMARY KEY (home, id)); INSERT INTO authors VALUES ('eu', 1);
		CREATE TABLE drafts (home region, author_id bigint, id bigint, body personal.text, PRIMARY KEY (home, author_id, id),
			CONSTRAINT author_link FOREIGN KEY (home, author_id) REFERENCES authors)`)
	eraser.requireCode("2BP01", "ALTER TABLE drafts DROP CONSTRAINT author_link")
	eraser.query("ALTER TABLE drafts DROP CONSTRAINT author_link, ADD FOREIGN KEY (home, author_id) REFERENCES authors ON DELETE CASCADE")
	for _, removal := range []string{"TRUNCATE drafts", "DROP TABLE drafts"} {
		eraser.query("INSERT INTO drafts VALUES ('eu', 1, 1, 'secret')")
		reader.continueSession(eraser)
		reader.requireRows("1", "BEGIN; SELECT count(*) FROM drafts")
		eraser.query(removal)
		eraser.query("CALL domicile.erase('authors', 'eu', 1)")
		reader.requireRows("1", "SELECT count(*) FROM drafts")
		reader.requireCode("40001", "SELECT body FROM drafts")
		reader.query("ROLLBACK")
	}
}

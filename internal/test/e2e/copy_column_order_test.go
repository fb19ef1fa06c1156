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
		{"reordered columns", copyAll, reorder, "22P04", ""},
		{"reordered columns in a whole block", "BEGIN; " + copyAll + "; CREATE INDEX ON transfers (payer); COMMIT", reorder, "22P04", ""},
		{"swapped names", "COPY transfers (payer, payee) FROM STDIN",
			"ALTER TABLE transfers RENAME payer TO sender; ALTER TABLE transfers RENAME payee TO payer; ALTER TABLE transfers RENAME sender TO payee", "22P04", ""},
		{"a truncated table", copyAll, "TRUNCATE transfers", "", "1|2"},
		{"a widened column", copyAll, "ALTER TABLE transfers ALTER payer TYPE bigint", "", "1|2"},
		{"a converted column", copyAll, "ALTER TABLE transfers ALTER payer TYPE numeric USING payer / 100.0", "22P04", ""},
		{"a replaced column", copyAll, "ALTER TABLE transfers DROP payee, ADD payee int", "22P04", ""},
		{"another column count", copyAll, "ALTER TABLE transfers RENAME payer TO sender; ALTER TABLE transfers ADD payer int", "22P04", ""},
		{"a type that refuses its field", copyAll, "DROP TABLE transfers; CREATE TABLE transfers (payer uuid, payee int)", "22P02", ""},
		{"a moved column with an option", copyAll + " (FORMAT csv, DELIMITER E'\\t', FORCE_NULL (payer))", reorder, "22P04", ""},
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

	t.Run("a renamed column keeps its field", func(t *testing.T) {
		migrator, loader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-c")
		for header, expected := range map[string][2]string{"true": {"", "1|2"}, "match": {"22P04", ""}} {
			loader.query(create)
			code := loader.copyAcrossMigration(copyAll+" (HEADER "+header+")", "payer\tpayee\n"+data, func() {
				migrator.query("ALTER TABLE transfers RENAME payer TO sender")
			})
			require.Equal(t, expected, [2]string{code, migrator.query("SELECT sender, payee FROM transfers")})
		}
	})

	t.Run("a new type reads the original text", func(t *testing.T) {
		migrator, loader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-c")
		loader.query("CREATE TABLE prices (amount real)")
		require.Empty(t, loader.copyAcrossMigration("COPY prices (amount) FROM STDIN", "1234567.89\n", func() {
			migrator.query("DROP TABLE prices; CREATE TABLE prices (amount numeric)")
		}))
		migrator.requireRows("1234567.89", "SELECT amount FROM prices")
	})

	t.Run("a personal field does not become shared", func(t *testing.T) {
		migrator, loader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-c")
		loader.query("CREATE TABLE people (home region, id int, phone personal.text, city text, PRIMARY KEY (home, id))")
		require.Equal(t, "42501", loader.copyAcrossMigration("COPY people FROM STDIN", "eu\t1\t555\tRome\n", func() {
			migrator.query("DROP TABLE people; CREATE TABLE people (home region, id int, city text, phone personal.text, PRIMARY KEY (home, id))")
		}))
		migrator.requireRows("", "SELECT id FROM people")
	})

	t.Run("a shared column takes the name of a personal one", func(t *testing.T) {
		const create, load = "DROP TABLE IF EXISTS riders; CREATE TABLE riders (id int PRIMARY KEY, name ", "COPY riders (id, name) FROM STDIN"
		for _, migration := range []string{"ALTER TABLE riders RENAME name TO legal_name; ALTER TABLE riders ADD name text", create + "text)"} {
			for text, expectedCode := range map[string]string{load: "42501", "BEGIN; " + load: "40001"} {
				migrator, loader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-c")
				loader.query(create + "personal.text)")
				require.Equal(t, expectedCode, loader.copyAcrossMigration(text, "1\tAda\n", func() { migrator.query(migration) }), "%s across %s", text, migration)
				migrator.requireRows("", "SELECT id FROM riders")
			}
		}
	})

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

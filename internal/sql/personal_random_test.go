package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTokenDatabase(t *testing.T) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE riders (id int PRIMARY KEY, token personal.uuid DEFAULT gen_random_uuid(), code personal.text, public_id uuid);
		CREATE FUNCTION draw_personal() RETURNS personal.uuid LANGUAGE plpgsql AS $$ BEGIN RETURN gen_random_uuid(); END $$;
		CREATE FUNCTION draw_shared() RETURNS uuid LANGUAGE plpgsql AS $$ BEGIN RETURN gen_random_uuid(); END $$;
		CREATE FUNCTION draw_shared_rows() RETURNS TABLE (u uuid) LANGUAGE sql AS $$ SELECT draw_shared() $$`)
	d.mustExecute("INSERT INTO riders (id, code) VALUES (1, '5')")
	return d
}

// Two runs have one seed and one reference owner. Their programs must be equal, and their results must not.
func TestPersonalRandomValueDoesNotFollowFromTheProgram(t *testing.T) {
	d := newTokenDatabase(t)
	for _, text := range []string{
		"INSERT INTO riders (id) VALUES (2) RETURNING token",
		"UPDATE riders SET token = DEFAULT RETURNING token",
		"UPDATE riders SET token = draw_personal() RETURNING token",
		"UPDATE riders SET code = md5(random()::text) RETURNING code",
		"UPDATE riders SET code = code::float8 + random() RETURNING code",
		"UPDATE riders SET code = (SELECT random()) RETURNING code",
		"UPDATE riders SET code = coalesce(NULL, CASE WHEN id > 0 THEN random() END) RETURNING code",
		"INSERT INTO riders (id, token) SELECT 2, u FROM (SELECT gen_random_uuid() u) s RETURNING token",
		"INSERT INTO riders (id, token) SELECT 2, u FROM gen_random_uuid() u RETURNING token",
		"WITH s AS (SELECT random() r UNION ALL SELECT random()) INSERT INTO riders (id, code) SELECT 2, r FROM s LIMIT 1 RETURNING code",
		"INSERT INTO riders (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET token = excluded.token RETURNING token",
	} {
		var programs, outcomes [2]string
		for i := range programs {
			d.serial = 100
			run := d.startTransaction(text, Reconnaissance)
			require.NoError(t, run.err, text)
			programs[i], outcomes[i] = string(run.EncodeProgram(run.calls)), formatOutcome(run, run.results, nil)
		}
		assert.Equal(t, programs[0], programs[1], text)
		assert.NotEqual(t, outcomes[0], outcomes[1], text)
	}
}

func TestPersonalRandomValuesAreDistinctAndReplay(t *testing.T) {
	d := newTokenDatabase(t)
	d.mustExecute("INSERT INTO riders (id, public_id) SELECT g, gen_random_uuid() FROM generate_series(2, 9) g; INSERT INTO riders (id) VALUES (10), (11)")
	assert.Contains(t, d.mustExecute("SELECT count(DISTINCT token), count(DISTINCT public_id) FROM riders"), "> 11 | 8")
}

func TestSharedRandomValueCannotBecomePersonal(t *testing.T) {
	d := newTokenDatabase(t)
	for _, text := range []string{
		"UPDATE riders SET token = draw_shared()",
		"UPDATE riders SET token = u FROM draw_shared_rows()",
		"INSERT INTO riders (id, token, public_id) SELECT 2, u, u FROM (SELECT gen_random_uuid() u) s",
	} {
		assert.Contains(t, d.executeScript(text), "ERROR 42501", text)
	}
	assert.Contains(t, d.executeScript("UPDATE riders SET code = (SELECT max(random()) FROM generate_series(1, 2))"), "ERROR 0A000")
	assert.Equal(t, "UPDATE 0", d.replayAsVersion2("UPDATE riders SET token = draw_shared() WHERE id = 0"))
}

func TestRandomDefaultReachesAResultOnlyThroughItsColumn(t *testing.T) {
	d := newTokenDatabase(t)
	d.mustExecute(`CREATE TABLE receipts (number int PRIMARY KEY, request_id uuid DEFAULT gen_random_uuid(), copy uuid);
		CREATE FUNCTION read_request() RETURNS uuid LANGUAGE sql AS 'SELECT request_id FROM receipts'`)
	const insertion = "INSERT INTO receipts (number) VALUES (1) "
	for body, expected := range map[string]string{
		insertion + "RETURNING number::text":                                                             "UPDATE 0",
		"UPDATE receipts SET request_id = DEFAULT RETURNING number::text":                                "UPDATE 0",
		"SELECT request_id::text FROM receipts":                                                          "UPDATE 0",
		insertion + "RETURNING request_id::text":                                                         "ERROR 42501",
		insertion + "RETURNING receipts::text":                                                           "ERROR 42501",
		insertion + "RETURNING ROW(receipts.*)::text":                                                    "ERROR 42501",
		insertion + "ON CONFLICT (number) DO UPDATE SET copy = excluded.request_id RETURNING copy::text": "ERROR 42501",
		insertion + "; SELECT s::text FROM (SELECT * FROM receipts) s":                                   "ERROR 42501",
		insertion + "; SELECT request_id::text FROM receipts JOIN receipts r USING (request_id)":         "ERROR 42501",
		insertion + "; SELECT 1::text FROM receipts JOIN receipts r USING (request_id)":                  "ERROR 42501",
		insertion + "; SELECT read_request()::text":                                                      "ERROR 42501",
		"INSERT INTO receipts (number, copy) VALUES (1, gen_random_uuid()) RETURNING copy::text":         "ERROR 42501",
	} {
		d.mustExecute("CREATE OR REPLACE FUNCTION issue_receipt() RETURNS text LANGUAGE sql AS $$ " + body + " $$")
		assert.Contains(t, d.executeScript("UPDATE riders SET code = code || issue_receipt() WHERE id = 0"), expected, body)
	}
}

func TestErrorDetailCountsAsAReadOfARandomColumn(t *testing.T) {
	d := newTokenDatabase(t)
	d.mustExecute(`CREATE TABLE receipts (number int PRIMARY KEY, request_id uuid DEFAULT gen_random_uuid());
		CREATE TABLE invoices (number int PRIMARY KEY)`)
	for _, test := range []struct{ table, item, expected string }{
		{"receipts", "PG_EXCEPTION_DETAIL", "ERROR 42501"},
		{"receipts", "MESSAGE_TEXT", "UPDATE 0"},
		{"invoices", "PG_EXCEPTION_DETAIL", "UPDATE 0"},
	} {
		d.mustExecute(`CREATE OR REPLACE FUNCTION describe_failure() RETURNS text LANGUAGE plpgsql AS $$ DECLARE description text; BEGIN
			BEGIN INSERT INTO ` + test.table + ` (number) VALUES (NULL);
			EXCEPTION WHEN others THEN GET STACKED DIAGNOSTICS description = ` + test.item + `; END;
			RETURN description; END $$`)
		assert.Contains(t, d.executeScript("UPDATE riders SET code = code || describe_failure() WHERE id = 0"), test.expected, test)
	}
}

func TestErrorMessageQuotesNoRandomDefault(t *testing.T) {
	const redacted = `22P02 error in the random default of column "v"`
	for column, expected := range map[string]string{
		"v int DEFAULT gen_random_uuid()::text::int":                redacted,
		"v bigint DEFAULT 1 + gen_random_uuid()::text::int":         redacted,
		"v text DEFAULT gen_random_uuid()::text CHECK (v::int > 0)": "ERROR 42501",
	} {
		d := newTokenDatabase(t)
		d.mustExecute(`CREATE TABLE samples (id int PRIMARY KEY, ` + column + `);
			CREATE FUNCTION get_message() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO samples (id) VALUES (1); EXCEPTION WHEN others THEN RETURN SQLSTATE || ' ' || SQLERRM; END $$`)
		assert.Contains(t, d.executeScript("UPDATE riders SET code = get_message() WHERE id = 0; SELECT get_message()"), expected, column)
		replayed := d.replayConverted(d.gateway.version3, func(program []byte) []byte { return append([]byte{3}, program[1:]...) }, "SELECT get_message()")
		assert.Contains(t, replayed, "22P02 invalid input syntax", column)
	}
}

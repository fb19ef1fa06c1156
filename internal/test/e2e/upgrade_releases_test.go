package e2e

import "slices"

// latestRelease is the commit from which the upgrade to this build is rolling.
const latestRelease = "2bd654c9"

// forceReplay adds a row of another home to each of statements, so that the log holds its program and not its write set.
func forceReplay(statements ...string) []string {
	for index := range statements {
		statements[index] += "; UPDATE accounts SET balance = balance + 0 WHERE home = 'us' AND id = 99"
	}
	return statements
}

// releases has one entry for each released commit. A change of an entry's statements needs a new archive.
var releases = map[string]release{
	"e670546": {
		archive: "testdata/e670546.tar.xz", ranks: "1|3|0;2|3|0", updatedRanks: "4;5", restoreOutput: "1 values of people.name in eu are restored as NULL",
		setup: []string{`CREATE FUNCTION clear_w(k int) RETURNS int STABLE LANGUAGE sql AS 'UPDATE ranks SET w = 0 WHERE id = k RETURNING id'`},
		logTail: []string{
			`UPDATE ranks SET v = next_v()`,
			`WITH c AS (SELECT clear_w(id) FROM ranks) SELECT * FROM c LIMIT 1`,
			`INSERT INTO answers VALUES ('char', ('a'::char(2) = ANY (ARRAY['a ']))::text), ('octal', '\102'::"char"::text)`,
			`INSERT INTO answers SELECT 'distinct', count(*) FROM
		(SELECT DISTINCT ON (k) k, unnest(ARRAY[7, 8]) FROM (VALUES (1), (2)) s (k) ORDER BY k) q`,
			`INSERT INTO answers SELECT 'series', generate_series(1.0, 2.0, 'NaN')`,
			`INSERT INTO answers SELECT 'steps', sum(round(g::numeric, -100000)) FROM generate_series(1, 700) g`,
			`UPDATE people p SET score = (SELECT r.percent FROM global.rates r WHERE r.name = p.name) WHERE home = 'eu' AND id = 4`,
			`UPDATE people SET phone = 'canary-new-phone' WHERE home = 'eu' AND id = 2`,
			`CREATE TABLE cards (home region, id bigint, account_id bigint, token personal.text, PRIMARY KEY (home, id),
		FOREIGN KEY (home, account_id) REFERENCES accounts (home, id))`,
			`INSERT INTO cards VALUES ('eu', 1, 100, 'canary-token')`,
		},
	},
	"bd2cc5f": {
		archive: "testdata/bd2cc5f.tar.xz", ranks: "1|1|0;2|2|2", updatedRanks: "3;4", restoreOutput: "restored",
		setup: []string{
			`CREATE TABLE cards (home region, id char(4), token personal.text, seen_at personal.timestamptz, PRIMARY KEY (home, id));
			CREATE TABLE items (id int PRIMARY KEY, n int, first_day date, expires_at timestamp);
			CREATE FUNCTION clear_w(k int) RETURNS int LANGUAGE sql AS 'UPDATE ranks SET w = 0 WHERE id = k RETURNING id';
			CREATE FUNCTION add_answer(n text) RETURNS boolean LANGUAGE sql AS 'INSERT INTO answers VALUES (n) RETURNING true';
			CREATE FUNCTION get_found() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE k int; BEGIN
				PERFORM 1; SELECT id INTO STRICT k FROM items WHERE id = 9; EXCEPTION WHEN no_data_found THEN RETURN FOUND; END $$;
			GRANT EXECUTE ON FUNCTION add_answer TO clerk`,
			`INSERT INTO items VALUES (1, 1, '2024-06-01', '2024-06-01 09:00'), (2, 0, NULL, NULL), (3, 2, NULL, NULL), (4, 0, NULL, NULL)`,
			`INSERT INTO cards VALUES ('eu', 'a', 'canary-token', '2024-06-01 23:00+00'), ('eu', 'b', NULL, NULL)`,
		},
		logTail: append(forceReplay(
			`UPDATE items SET n = n + (SELECT clear_w(1)) WHERE id = 9`,
			`INSERT INTO answers SELECT 'limit', count(*) FROM (SELECT generate_series(1, n) FROM items ORDER BY n LIMIT 1) s`,
			`INSERT INTO answers SELECT 'sorted', count(*) FROM (SELECT generate_series(1, n) FROM items ORDER BY n) s`,
			`INSERT INTO answers SELECT 'between', count(*) FROM items WHERE '2024-06-01 12:00' BETWEEN first_day AND expires_at`,
			`INSERT INTO answers SELECT 'mean', sum(n) || ' ' || sum(n::bigint) / count(*) FROM items`,
			`INSERT INTO answers VALUES ('found', get_found()::text), ('uuid', gen_random_uuid()::text)`,
			`SELECT token = 'other' AND add_answer('skipped operand') FROM cards WHERE home = 'eu' AND id = 'a'`,
			`UPDATE cards SET token = gen_random_uuid()::text WHERE home = 'eu' AND id = 'b'`,
			`UPDATE people SET phone = 'canary-new-phone' WHERE home = 'eu' AND id = 2`,
			`SELECT setval('tickets_id_seq', 500); INSERT INTO tickets (note) VALUES ('second')`,
			`SELECT pg_advisory_lock(7)`,
		),
			`CREATE OR REPLACE FUNCTION add_answer(n text) RETURNS boolean SECURITY DEFINER LANGUAGE sql AS 'SELECT true'`,
			`SET TIME ZONE 'Asia/Tokyo'`,
			`UPDATE items SET n = n + 1; ALTER TABLE items ADD COLUMN number serial, ADD CHECK (n > 0); CREATE INDEX ON items (n)`,
			`RESET TIME ZONE`,
			`ALTER TABLE items RENAME TO articles`,
		),
		queries: []string{`SELECT * FROM articles ORDER BY id`, `SELECT proacl FROM pg_proc WHERE proname = 'add_answer'`},
	},
	"74db538": {
		archive: "testdata/74db538.tar.xz", ranks: "1|1|1;2|2|2", updatedRanks: "3;4", restoreOutput: "restored",
		setup: []string{
			`CREATE TABLE cards (home region, id bigint, token personal.text, PRIMARY KEY (home, id));
			CREATE TABLE items (id int PRIMARY KEY);
			CREATE TABLE samples (id int PRIMARY KEY, v int DEFAULT gen_random_uuid()::text::int);
			CREATE FUNCTION get_message() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
				INSERT INTO samples (id) VALUES (1); EXCEPTION WHEN others THEN RETURN SQLERRM; END $$`,
			`INSERT INTO cards VALUES ('eu', 11, 'canary-first-token'), ('eu', 12, 'canary-erased-token')`,
		},
		logTail: append(forceReplay(
			`INSERT INTO answers VALUES ('upper', upper('émile')), ('ilike', ('JOÃO' ILIKE 'joão')::text), ('class', regexp_replace('é-a', '\w', 'x', 'g'))`,
			`INSERT INTO answers VALUES ('message', get_message())`,
			`UPDATE people SET phone = 'canary-new-phone' WHERE home = 'eu' AND id = 2`,
			`SELECT setval('tickets_id_seq', 500); INSERT INTO tickets (note) VALUES ('second')`,
			`SELECT pg_advisory_lock(7)`,
			`DELETE FROM cards WHERE home = 'eu' AND id = 11`,
			`INSERT INTO cards VALUES ('eu', 11, 'canary-second-token'), ('eu', 13, 'canary-third-token')`,
		),
			`CALL domicile.erase('cards', 'eu', 12)`,
			`ALTER TABLE items ADD n int NOT NULL, ALTER n ADD GENERATED ALWAYS AS IDENTITY, ALTER n SET INCREMENT BY 5`,
			`INSERT INTO items (id) VALUES (1), (2)`,
		),
		queries: []string{`SELECT * FROM items ORDER BY id`, `SELECT increment_by FROM pg_sequences WHERE sequencename = 'items_n_seq'`},
	},
	"a83b7af": {
		archive: "testdata/a83b7af.tar.xz", ranks: "1|1|1;2|2|2", updatedRanks: "3;4", restoreOutput: "restored", isSinceVersion4: true,
		// The trigger on charges has skipped a cascaded deletion.
		orphanReport: "eu public.charges 0 0 1 0 see rows.csv",
		setup:        append(slices.Clip(version4Schema), `CREATE PUBLICATION events FOR TABLE events`, `SELECT pg_create_logical_replication_slot('released', 'pgoutput')`),
		logTail: slices.Concat(listVersion4Statements(7), version4Migrations, []string{
			`UPDATE people SET phone = 'canary-new-phone' WHERE home = 'eu' AND id = 2`,
			`SELECT setval('tickets_id_seq', 500); INSERT INTO tickets (note) VALUES ('second')`,
			// The deferred call and the continuous backup catch up.
			`SELECT pg_sleep(6)`,
		}),
		queries: []string{
			`SELECT * FROM events ORDER BY 1, 2, 3`, `SELECT * FROM entries ORDER BY 1, 2`, `SELECT * FROM folders ORDER BY 1, 2`, `SELECT * FROM ranked ORDER BY 1, 2`,
			`SELECT * FROM orphans ORDER BY 1`, `SELECT * FROM paints ORDER BY 1`, `SELECT * FROM offers ORDER BY 1`, `SELECT * FROM riders ORDER BY 1, 2`,
			`SELECT * FROM charges ORDER BY 1, 2`, `SELECT * FROM rider_history ORDER BY 1, 2`, `SELECT * FROM rider_audit ORDER BY 1`, `SELECT * FROM tiers ORDER BY 1, 2`,
			`SELECT * FROM bookings ORDER BY 1`, `SELECT * FROM distinct_parents`, `SELECT * FROM logarithms`, `SELECT id FROM offers WHERE lower(code) = 'joão'`,
		},
	},
	"2bd654c9": {
		archive: "testdata/2bd654c9.tar.xz", ranks: "1|1|1;2|2|2", updatedRanks: "3;4", restoreOutput: "restored", isSinceVersion4: true,
		setup: append(slices.Clip(version5Schema), `CREATE PUBLICATION events FOR TABLE events`, `SELECT pg_create_logical_replication_slot('released', 'pgoutput')`),
		logTail: append(listVersion5Transactions(),
			`CALL domicile.erase('cards', 'eu', 99)`, `CREATE INDEX done_jobs ON jobs (home, label DESC) WHERE state = 'done'`,
			`UPDATE people SET phone = 'canary-new-phone' WHERE home = 'eu' AND id = 2`,
			`SELECT setval('tickets_id_seq', 500); INSERT INTO tickets (note) VALUES ('second')`,
			// The deferred call and the continuous backup catch up.
			`SELECT pg_sleep(6)`,
		),
		queries: version5Queries,
	},
}

package e2e

// The statements of this file have other plans, footprints or stored rows at cluster version 6 than at 5. The archive of v0.5
// holds them, so a change needs a new archive.

// version5Schema runs at a gateway of eu.
var version5Schema = append([]string{
	`CREATE TABLE events (run int, label text, result text);
	CREATE TABLE anchors (home region, id int, n int, PRIMARY KEY (home, id));
	CREATE PROCEDURE add_event(p_run int, p_label text) LANGUAGE sql AS 'INSERT INTO events VALUES (p_run, p_label, NULL)';
	CREATE TABLE cards (home region, id int, token personal.text, PRIMARY KEY (home, id), UNIQUE (home, token))`,
	`INSERT INTO anchors VALUES ('world', 0, 0); INSERT INTO cards VALUES ('eu', 1, 'first token'), ('eu', 2, 'second token'), ('eu', 3, 'third token')`,
}, version5Tables...)

// version5Tables is the part of version5Schema that version4Schema lacks.
var version5Tables = []string{
	`CREATE EXTENSION pgcrypto`,
	`CREATE TABLE wallets (home region, id int, balance bigint NOT NULL CHECK (balance >= 0), updated_at timestamptz, PRIMARY KEY (home, id));
	CREATE TABLE jobs (home region, id int, state text, priority int, label text, PRIMARY KEY (home, id));
	CREATE INDEX pending_jobs ON jobs (home, priority) WHERE state = 'pending';
	CREATE UNIQUE INDEX running_labels ON jobs (home, label) WHERE state = 'running';
	CREATE INDEX jobs_by_priority ON jobs (home, priority DESC, id);
	CREATE INDEX jobs_by_label ON jobs (home, lower(label));
	CREATE VIEW job_counts AS SELECT home, state, count(*) AS job_count FROM jobs GROUP BY 1, 2`,
	`INSERT INTO wallets SELECT h, g, 100 FROM unnest(ARRAY['eu', 'us']) h, generate_series(1, 4) g;
	INSERT INTO jobs SELECT h, g, CASE WHEN g % 4 = 0 THEN 'pending' ELSE 'done' END, g % 7, 'Job ' || g FROM unnest(ARRAY['eu', 'us']) h, generate_series(1, 40) g`,
}

// listVersion5Transactions returns transactions on version5Schema. The log holds their programs, because a transaction that uses
// home world has no write set.
func listVersion5Transactions() []string {
	statements := []string{
		`UPDATE jobs SET priority = priority + 10 WHERE (home, id) IN (('eu', 1), ('eu', 2), ('us', 3))`,
		`UPDATE jobs SET state = 'pending' WHERE home = 'eu' AND id = 5 OR home = 'us' AND id = 6`,
		`UPDATE jobs j SET label = v.label FROM (VALUES ('eu', 7, 'Renamed'), ('us', 7, 'Renamed')) v (home, id, label) WHERE j.home = v.home AND j.id = v.id`,
		`DELETE FROM jobs WHERE home = 'eu' AND id IN (SELECT unnest(ARRAY[9, 10, 12]))`,
		`UPDATE jobs SET state = 'running' WHERE home = 'eu' AND id = (SELECT id FROM jobs WHERE home = 'eu' AND state = 'pending' ORDER BY priority, id LIMIT 1)`,
		`INSERT INTO events SELECT 1, 'prefix', count(*) FROM jobs WHERE home = 'eu' AND lower(label) LIKE 'job 1%'`,
		`INSERT INTO events SELECT 1, 'highest', string_agg(id::text, ',') FROM (SELECT id FROM jobs ORDER BY priority DESC, id, home LIMIT 5) s`,
		`INSERT INTO events SELECT 1, 'unordered', string_agg(id::text, ',') FROM (SELECT id FROM jobs WHERE home = 'eu' AND priority > 2 LIMIT 5) s`,
		`INSERT INTO events SELECT 1, 'view', job_count FROM job_counts WHERE home = 'us' AND state = 'done'`,
		`INSERT INTO events VALUES (1, 'hash', encode(hmac('message', 'key', 'sha256'), 'hex') || md5('message'))`,
		`UPDATE cards SET token = NULL WHERE home = 'eu' AND token IN ('first token', 'third token')`,
		`UPDATE wallets SET balance = balance - 5, updated_at = now() WHERE home = 'eu' AND id = 1;
			UPDATE wallets SET balance = balance + 5, updated_at = now() WHERE home = 'us' AND id = 1`,
		`CALL domicile.defer('add_event', 1, 'deferred')`,
	}
	for index := range statements {
		statements[index] += "; UPDATE anchors SET n = n + 1 WHERE home = 'world' AND id = 0"
	}
	return statements
}

var version5Queries = []string{
	`SELECT * FROM events ORDER BY 1, 2, 3`, `SELECT * FROM jobs ORDER BY 1, 2`, `SELECT * FROM wallets ORDER BY 1, 2`,
	`SELECT id FROM jobs WHERE home = 'eu' AND state = 'pending' ORDER BY priority, id`,
	`SELECT id, label FROM jobs WHERE home = 'us' ORDER BY priority DESC, id LIMIT 7`,
	`SELECT id FROM jobs WHERE home = 'eu' AND lower(label) = 'renamed'`,
	`SELECT label FROM jobs WHERE home = 'eu' AND state = 'done' ORDER BY label DESC LIMIT 3`,
}

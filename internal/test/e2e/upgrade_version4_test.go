package e2e

import (
	"strconv"
	"strings"
)

// The statements of this file have other results, errors or step counts at cluster version 5 than at 4. The archive of v0.4
// holds them, so a change needs a new archive.

// version4Schema runs at a gateway of eu.
var version4Schema = []string{
	`CREATE TABLE events (run int, label text, result text);
	CREATE TABLE anchors (home region, id int, n int, PRIMARY KEY (home, id));
	CREATE TYPE order_state AS ENUM ('new', 'paid', 'done');
	CREATE TYPE color AS ENUM ('red', 'green', 'blue');
	CREATE SEQUENCE run_numbers;
	CREATE PROCEDURE add_event(p_run int, p_label text) LANGUAGE sql AS 'INSERT INTO events VALUES (p_run, p_label, NULL)';
	CREATE FUNCTION record_call(p_run int) RETURNS int LANGUAGE sql AS $$ INSERT INTO events VALUES (p_run, 'call', NULL) RETURNING run $$;
	CREATE FUNCTION get_zone_after_handler() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
		BEGIN PERFORM set_config('TimeZone', 'Asia/Tokyo', true); RAISE EXCEPTION 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END;
		RETURN timestamptz '2024-01-01Z'::text; END $$`,

	`CREATE TABLE parents (id int PRIMARY KEY);
	CREATE TABLE entries (run int, place int, parent int REFERENCES parents ON DELETE CASCADE, PRIMARY KEY (run, place));
	CREATE FUNCTION shift_entries() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE entries SET place = place + 100 WHERE run = NEW.run AND place = NEW.place; RETURN NEW; END $$;
	CREATE TRIGGER shift BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION shift_entries();
	CREATE FUNCTION count_children() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO events SELECT OLD.id, 'children', count(*) FROM entries WHERE run = OLD.id AND parent = OLD.id; RETURN NULL; END $$;
	CREATE TRIGGER "Archive" AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION count_children();
	CREATE TABLE folders (run int, id int, version int, PRIMARY KEY (run, id));
	CREATE FUNCTION keep_folder() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE folders SET version = OLD.version + 1 WHERE run = OLD.run; RETURN NULL; END $$;
	CREATE TRIGGER keep BEFORE DELETE ON folders FOR EACH ROW EXECUTE FUNCTION keep_folder();
	CREATE TABLE ranked (run int, id int, rank bigint, PRIMARY KEY (run, id));
	CREATE FUNCTION set_rank() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
		SELECT count(*) INTO NEW.rank FROM ranked WHERE run = NEW.run; RETURN NEW; END $$;
	CREATE TRIGGER set_rank BEFORE INSERT ON ranked FOR EACH ROW EXECUTE FUNCTION set_rank();
	CREATE FUNCTION count_ranked(p_run int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM ranked WHERE run = p_run';
	CREATE FUNCTION record_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (NEW.run, TG_NAME, NEW.id); RETURN NULL; END $$;
	CREATE TRIGGER first_row AFTER INSERT ON ranked FOR EACH ROW WHEN (count_ranked(NEW.run) = 1) EXECUTE FUNCTION record_trigger();
	CREATE TRIGGER top_level AFTER INSERT ON ranked FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION record_trigger();
	CREATE TABLE orphans (id int PRIMARY KEY, parent int);
	ALTER TABLE orphans DISABLE TRIGGER ALL;
	ALTER TABLE orphans ADD FOREIGN KEY (parent) REFERENCES parents`,

	`CREATE TABLE states (state order_state PRIMARY KEY);
	CREATE TABLE paints (id int PRIMARY KEY, color color REFERENCES states);
	CREATE TABLE offers (id int PRIMARY KEY, is_open boolean, code text CHECK (code = upper(code)), wait interval);
	CREATE UNIQUE INDEX ON offers (id) WHERE is_open;
	CREATE INDEX ON offers (lower(code));
	CREATE INDEX ON offers ((wait::text));
	CREATE TABLE bookings (id int PRIMARY KEY, starts_at timestamp DEFAULT '2024-01-01 10:00', day date CHECK (day >= '2020-01-01'));
	CREATE VIEW entry_parents AS SELECT parent FROM entries WHERE run = 7;
	CREATE VIEW distinct_parents AS SELECT count(*) FROM (SELECT DISTINCT * FROM entry_parents) d;
	CREATE VIEW logarithms AS SELECT round(log(1000::numeric), 1) AS exponent`,

	`CREATE TABLE riders (home region, id int, name personal.text, is_closed boolean, PRIMARY KEY (home, id));
	CREATE TABLE cards (home region, id int, rider_id int, token personal.text, PRIMARY KEY (home, id),
		CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders);
	CREATE TABLE charges (home region, card_id int, memo personal.text, PRIMARY KEY (home, card_id), FOREIGN KEY (home, card_id) REFERENCES cards ON DELETE CASCADE);
	CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
	CREATE TRIGGER skip BEFORE DELETE ON charges FOR EACH ROW EXECUTE FUNCTION skip_row();
	CREATE TABLE rider_history (home region, rider_id int, name personal.text, PRIMARY KEY (home, rider_id), FOREIGN KEY (home, rider_id) REFERENCES riders);
	CREATE TABLE rider_audit (id int PRIMARY KEY, name personal.text);
	CREATE FUNCTION audit_rider() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO rider_audit VALUES (NEW.id, NEW.name); RETURN NEW; END $$;
	CREATE TRIGGER audit BEFORE INSERT ON riders FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION audit_rider();
	CREATE FUNCTION erase_rider() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('riders', OLD.home, OLD.id); RETURN NULL; END $$;
	CREATE TRIGGER erase AFTER UPDATE OF is_closed ON riders FOR EACH ROW EXECUTE FUNCTION erase_rider();
	CREATE FUNCTION keep_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO rider_history VALUES (OLD.home, OLD.id, OLD.name); RETURN NULL; END $$;
	CREATE TRIGGER history AFTER UPDATE OF is_closed ON riders FOR EACH ROW EXECUTE FUNCTION keep_name();
	CREATE TABLE tiers (home region, state order_state, contact personal.text, PRIMARY KEY (home, state))`,

	`INSERT INTO anchors VALUES ('world', 0, 0); INSERT INTO parents VALUES (0); INSERT INTO states VALUES ('new'), ('paid')`,
}

// listVersion4Statements returns transactions on version4Schema, whose rows have the positive number run in their keys. The log
// holds their programs, because a transaction that uses home world has no write set.
func listVersion4Statements(run int64) []string {
	statements := []string{
		`INSERT INTO entries VALUES (:run, 1, -1), (:run, 1, 0), (:run, 2, 0)`,
		`INSERT INTO parents VALUES (:run); INSERT INTO entries VALUES (:run, 3, :run); DELETE FROM parents WHERE id = :run`,
		`INSERT INTO folders VALUES (:run, 1, 10), (:run, 2, 20); DELETE FROM folders WHERE run = :run`,
		`INSERT INTO ranked VALUES (:run, 1), (:run, 2)`,
		`INSERT INTO orphans VALUES (:run, -1)`,
		`INSERT INTO paints VALUES (:run, 'green')`,
		`PREPARE compare_:run (order_state, order_state) AS INSERT INTO events VALUES (:run, 'enum', $1 <= $2); EXECUTE compare_:run ('paid', 'done')`,
		`INSERT INTO offers VALUES (:run, false, 'FIRST', '1 day');
			INSERT INTO offers VALUES (:run, true, 'JOÃO', '2 days') ON CONFLICT (id) WHERE is_open DO UPDATE SET code = excluded.code`,
		`INSERT INTO events SELECT :run, 'views', count || ' ' || exponent FROM distinct_parents, logarithms`,
		`INSERT INTO events SELECT :run, 'json', concat_ws(' ', d @> d, d #> '{0,k}', jsonb_path_exists(d, '$[1]'), (SELECT row_to_json(r) FROM (SELECT :run AS n) r),
			(SELECT count(*) FROM jsonb_array_elements(d) e, jsonb_object_keys(e)), (SELECT mode() WITHIN GROUP (ORDER BY e) FROM jsonb_array_elements(d) e))
			FROM (SELECT jsonb_agg(jsonb_build_object('k', g)) AS d FROM generate_series(1, 200) g) s`,
		`INSERT INTO events VALUES (:run, 'handler', get_zone_after_handler())`,
		`SELECT set_config('TimeZone', 'Asia/Tokyo', true); INSERT INTO events VALUES (:run, 'zone', timestamptz '2024-01-01Z'::text)`,
		`SELECT * FROM (SELECT record_call(run) FROM folders WHERE run = :run) q WHERE EXISTS (SELECT FROM parents WHERE id = -1)`,
		`INSERT INTO events VALUES (:run, 'sequence', setval('run_numbers', :run * 1000) + nextval('run_numbers'))`,
		`CALL domicile.defer('add_event', :run, 'deferred')`,
		`INSERT INTO riders VALUES ('eu', -:run, 'audited rider')`,
		`INSERT INTO riders VALUES ('eu', :run, 'closed rider'); INSERT INTO cards VALUES ('eu', :run, :run, 'card token');
			INSERT INTO charges VALUES ('eu', :run, 'charge memo')`,
		`DELETE FROM cards WHERE home = 'eu' AND id = :run`,
		`INSERT INTO tiers VALUES ('eu', 'paid', 'tier contact') ON CONFLICT DO NOTHING`,
	}
	for index := range statements {
		statements[index] += "; UPDATE anchors SET n = n + 1 WHERE home = 'world' AND id = 0"
	}
	statements = append(statements, `UPDATE riders SET is_closed = true WHERE home = 'eu' AND id = :run`, `CALL domicile.erase('tiers', 'eu', 'green'::color)`)
	for index, statement := range statements {
		statements[index] = strings.ReplaceAll(statement, ":run", strconv.FormatInt(run, 10))
	}
	return statements
}

// version4Migrations follows run 7 of listVersion4Statements.
var version4Migrations = []string{
	`CREATE OR REPLACE VIEW entry_parents AS SELECT parent, place FROM entries WHERE run = 7`,
	`CREATE FUNCTION log(x numeric) RETURNS numeric LANGUAGE sql AS 'SELECT ln(x)'`,
	`INSERT INTO bookings (id) VALUES (1)`,
	`SET TIME ZONE 'America/New_York'`,
	`UPDATE anchors SET n = n + 1 WHERE home = 'world' AND id = 0; ALTER TABLE bookings ALTER starts_at TYPE timestamptz, ADD number serial, ADD CHECK (id > 0)`,
	`RESET TIME ZONE`,
	`INSERT INTO bookings (id) VALUES (2); INSERT INTO events SELECT 2, 'views', count || ' ' || exponent FROM distinct_parents, logarithms;
		UPDATE anchors SET n = n + 1 WHERE home = 'world' AND id = 0`,
	`DROP FUNCTION count_ranked`,
}

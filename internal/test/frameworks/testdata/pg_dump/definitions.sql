-- Views whose inputs gain columns.
CREATE TABLE riders (id int PRIMARY KEY, city text);
CREATE TABLE trips (rider_id int, fare int);
CREATE TABLE tiers (id int, tier text);
INSERT INTO riders VALUES (1, 'Paris'), (2, 'Rome');
INSERT INTO trips VALUES (1, 500), (1, 500);
INSERT INTO tiers VALUES (1, 'gold');
CREATE TABLE cards (card_id int PRIMARY KEY, rider_id int);
INSERT INTO cards VALUES (1, 1), (2, 1);
CREATE VIEW captured AS SELECT city FROM riders WHERE EXISTS (SELECT * FROM trips WHERE rider_id = id);
CREATE VIEW joined_naturally AS SELECT tier FROM riders NATURAL JOIN tiers;
CREATE VIEW ambiguous AS SELECT city, fare FROM riders JOIN trips ON rider_id = riders.id;
CREATE VIEW whole_rows AS SELECT to_jsonb(riders) AS document FROM riders;
CREATE VIEW starred_rows AS SELECT to_jsonb(r.*) AS document FROM riders r (number);
CREATE VIEW distinct_rows AS SELECT DISTINCT * FROM trips;
CREATE VIEW united AS SELECT * FROM riders WHERE id = 2 UNION SELECT * FROM tiers;
CREATE VIEW ordered AS SELECT *, -id AS rank FROM riders ORDER BY 3 LIMIT 1;
CREATE VIEW grouped AS SELECT r.*, count(t.fare) FROM riders r LEFT JOIN trips t ON t.rider_id = r.id GROUP BY r.id;
CREATE VIEW joined_stars AS SELECT * FROM riders JOIN tiers USING (id);
CREATE VIEW aliased_join AS SELECT j.city FROM (riders JOIN trips ON rider_id = riders.id) j;
CREATE VIEW renamed (a, b) AS SELECT * FROM tiers;
CREATE VIEW cities AS SELECT id FROM riders;
CREATE VIEW view_reader AS SELECT to_jsonb(c) AS document, city FROM cities c JOIN riders USING (id);
CREATE VIEW parenthesized AS SELECT *, (id = 1 OR id = 2) = ANY (ARRAY[false]) AS is_other FROM riders WHERE (id = 1 OR city = 'Rome') IS NOT NULL AND (id = 1 AND city = 'Rome') IN (SELECT false);
CREATE VIEW shadowed AS WITH riders AS (SELECT * FROM riders WHERE id = 1) SELECT * FROM riders;
CREATE VIEW scoped AS SELECT * FROM (WITH RECURSIVE tiers AS (SELECT 1 AS n UNION SELECT n + 1 FROM tiers WHERE n < 2) SELECT n FROM tiers) numbers, tiers;
CREATE VIEW counted AS SELECT r.id, r.city, count(c) AS named, count(c.*) AS starred, count(DISTINCT c) AS different FROM riders r LEFT JOIN cards c ON c.rider_id = r.id GROUP BY r.id;
CREATE VIEW unmatched AS SELECT r.id, c IS NULL AS is_missing, c.* IS NOT NULL AS is_complete, (c).rider_id FROM riders r LEFT JOIN cards c ON c.rider_id = r.id;
CREATE VIEW aggregated AS SELECT r.id, to_jsonb(r) AS rider, jsonb_agg(c ORDER BY card_id) AS cards FROM riders r LEFT JOIN cards c ON c.rider_id = r.id GROUP BY r.id;
CREATE VIEW sorted_by_output AS SELECT cards.card_id, cards.rider_id, count(*) AS cards FROM cards JOIN riders ON id = rider_id GROUP BY cards.card_id ORDER BY cards;
CREATE VIEW grouped_star AS SELECT * FROM riders JOIN cards ON rider_id = id GROUP BY id, card_id;
CREATE VIEW with_schemas AS SELECT * FROM public.riders JOIN public.cards ON rider_id = public.riders.id WHERE city <> '';
CREATE VIEW merged AS SELECT * FROM ONLY (riders) NATURAL FULL JOIN tiers AS t (id, "Tier");
CREATE VIEW table_command AS TABLE riders UNION TABLE tiers;
CREATE VIEW constructed AS SELECT ROW(r.*)::text AS constructor, r::text FROM riders r;
CREATE VIEW parenthesized_star AS SELECT to_jsonb(s) AS document FROM (SELECT DISTINCT(r.*) FROM"riders" r) s;
CREATE VIEW aliased_star AS SELECT to_jsonb(s) AS document FROM (SELECT r.* AS rider FROM riders r) s;
CREATE VIEW grouped_rows AS SELECT t::text AS label, count(*) FROM trips t GROUP BY t;
CREATE VIEW repeated_rows AS SELECT DISTINCT to_jsonb(t) FROM trips t ORDER BY to_jsonb(t);
CREATE VIEW duplicate_names AS SELECT j::text FROM (trips JOIN cards ON fare > card_id) j;
ALTER TABLE cards ADD city text;
ALTER TABLE trips ADD id int, ADD city text;
ALTER TABLE riders ADD updated_at date;
ALTER TABLE tiers ADD updated_at date;
CREATE OR REPLACE VIEW cities AS SELECT id, city FROM riders;
INSERT INTO trips VALUES (1, 500, 7, 'Oslo');

-- Literals that depend on the time zone.
CREATE VIEW new_year AS SELECT timestamptz '2024-01-01' AS start;
SET TIME ZONE 'Asia/Tokyo';
CREATE TABLE events (id int, at timestamptz DEFAULT '2024-01-01', day date DEFAULT '2024-01-01', epoch bigint DEFAULT extract(epoch FROM timestamptz '2024-01-01'), is_late bool);
CREATE TABLE fixes (epoch bigint CHECK (to_timestamp(epoch) >= '2024-01-01'));
CREATE UNIQUE INDEX ON events (id DESC) INCLUDE (at) WHERE at > '2024-01-01 05:00';
CREATE FUNCTION mark_late() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.is_late = true; RETURN NEW; END$$;
CREATE TRIGGER mark_late BEFORE INSERT ON events FOR EACH ROW WHEN (NEW.at > '2024-01-01 05:00') EXECUTE FUNCTION mark_late();
CREATE VIEW season AS SELECT timestamptz '2024/01/01' AS start, '20240101'::timestamptz AS compact, '{2024-01-01}'::timestamptz[] AS list, timestamp '2024-01-01' AS local, '2024-01-01' AS label;
CREATE VIEW two_types AS SELECT '2024-01-01' BETWEEN date '2024-01-01' AND timestamptz '2024-01-01 03:00' AS date_first, '2024-01-01' BETWEEN timestamptz '2023-12-31' AND date '2023-12-31' AS date_last;
CREATE VIEW united_times AS SELECT '2024-01-01' AS at UNION SELECT timestamptz '2024-01-02' UNION ALL SELECT coalesce(NULL, '2024-01-03', timestamptz '2024-01-02');
CREATE VIEW recent AS SELECT id FROM events, season WHERE at BETWEEN '2024-01-01' AND '2024-01-01 10:00 AM' OR at IN ('2025-01-01', '2026-01-01');

-- Built-in calls beside routines of their names.
CREATE TABLE receipts (amount numeric DEFAULT 1 CHECK (to_char(amount, '9'::text) <> ''), label text DEFAULT to_char(1.5, '9'::text));
CREATE FUNCTION to_char(amount numeric, currency text) RETURNS text LANGUAGE sql AS 'SELECT amount || currency';
CREATE FUNCTION age(born date) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE VIEW ages AS SELECT age(timestamp '2020-01-02', timestamp '2020-01-01') AS built_in, age(date '2020-01-01') AS own, to_char(1.5, ' EUR'::text);

-- Expressions that need parentheses in CREATE TABLE and CREATE INDEX.
CREATE TABLE stamps (at timestamptz, local timestamp NOT NULL, is_open bool, is_listed bool, label text);
ALTER TABLE stamps ALTER local SET DEFAULT timestamptz '2024-01-01 12:00' AT TIME ZONE 'utc', ALTER is_open SET DEFAULT NOT false AND 1 IS NOT NULL,
	ALTER is_listed SET DEFAULT 2 IN (1, 2), ALTER label SET DEFAULT 'x' COLLATE "C";
CREATE INDEX ON stamps ((at AT TIME ZONE 'utc'), (label COLLATE "C" || 'y'), (label IS NULL), (coalesce(label, '')), (trim(label)), (true));

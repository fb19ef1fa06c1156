-- The text of an interval depends on the session.
CREATE TABLE passes (id int PRIMARY KEY, duration interval, durations interval[], label text); INSERT INTO passes VALUES (1, '1 day 2 hours', '{2 hours}', '')
! CREATE INDEX ON passes ((duration::text))
! CREATE INDEX ON passes ((duration::varchar(20)))
! CREATE INDEX ON passes (text(duration))
! CREATE INDEX ON passes ((durations::text))
! CREATE INDEX ON passes (((durations::text[])[1]))
! CREATE INDEX ON passes ((duration::name))
! CREATE INDEX ON passes ((label || duration))
! CREATE INDEX ON passes ((label || interval '1 day'::text))
! CREATE INDEX ON passes (id) WHERE duration::text = '1 day'
! CREATE INDEX ON passes (version())
! CREATE INDEX ON passes ((label || current_database()))
! CREATE INDEX ON passes (current_date)
! CREATE INDEX ON passes (id, current_user, lower(label))
! CREATE INDEX ON passes ((current_date))
! CREATE INDEX ON passes (current_schema)
! CREATE INDEX ON passes (localtimestamp(2))
CREATE INDEX ON passes ((duration + interval '1 day'), extract(epoch FROM duration))
CREATE FUNCTION format_one_day() RETURNS text LANGUAGE sql AS $$ SELECT interval '1 day'::text $$; CREATE VIEW pass_texts AS SELECT interval '2 days'::text AS label
SET IntervalStyle = iso_8601
SELECT format_one_day(), label FROM pass_texts
SELECT duration::text FROM passes WHERE duration::text = 'P1DT2H'
RESET IntervalStyle
SELECT format_one_day(), label FROM pass_texts

-- A cast of text reads the clock.
CREATE TABLE check_ins (id int PRIMARY KEY, day date DEFAULT ('now'::text)::date, seen_at timestamptz DEFAULT ('now'::text)::timestamp(3) with time zone, local_at timestamp DEFAULT ('now'::text)::timestamp(0), clock time DEFAULT ('now'::text)::time(2))
SET TimeZone = 'Pacific/Kiritimati'
INSERT INTO check_ins (id) VALUES (1) RETURNING day = current_date, seen_at = current_timestamp(3), local_at = localtimestamp(0), clock = localtime(2)
SELECT k, k::date - current_date, k::timestamp = k::date, k::timestamptz = k::date, k::timestamptz = now() FROM unnest(ARRAY['now', ' Today ', 'TOMORROW', 'yesterday']) k
SELECT 'now'::text::date = current_date, 'now'::varchar::time = localtime, date('today'::text) = current_date, 'now'::char(5)::timestamp = localtimestamp
ALTER TABLE check_ins ADD due_on date DEFAULT ('tomorrow'::text)::date
SELECT due_on - day BETWEEN 1 AND 2 FROM check_ins
RESET TimeZone
! SELECT 'now'::text::interval
! SELECT 'nowhere'::text::date

-- A conversion casts the expression of a default, and not the column's type.
CREATE TYPE crate_size AS ENUM ('small', 'large'); CREATE TYPE crate_color AS ENUM ('small')
CREATE TABLE hampers (id int PRIMARY KEY, a text DEFAULT 'small'::crate_size, b text DEFAULT 'small', c text DEFAULT 'small'::text, d text DEFAULT 'small'::crate_color, e text DEFAULT 1 + 2, f varchar(5) DEFAULT 1.5, g text DEFAULT true)
ALTER TABLE hampers ALTER a TYPE crate_size USING a::crate_size
! ALTER TABLE hampers ALTER b TYPE crate_size USING b::crate_size
! ALTER TABLE hampers ALTER c TYPE crate_size USING c::crate_size
! ALTER TABLE hampers ALTER d TYPE crate_size USING d::crate_size
ALTER TABLE hampers ALTER e TYPE bigint USING e::bigint, ALTER f TYPE int USING f::numeric
! ALTER TABLE hampers ALTER g TYPE int USING 1
ALTER TABLE hampers ALTER g TYPE boolean USING g::boolean
INSERT INTO hampers (id) VALUES (1) RETURNING *
ALTER TABLE hampers ALTER a TYPE text
ALTER TABLE hampers ALTER a TYPE crate_size USING a::crate_size
INSERT INTO hampers (id) VALUES (2) RETURNING *

-- An index that casts a column to text prevents its conversion to an enum.
CREATE TABLE crate_orders (id int PRIMARY KEY, rider_id int, a varchar(10), b varchar(10), c varchar(10))
CREATE UNIQUE INDEX ON crate_orders (rider_id) WHERE ((a)::text = 'small'::text); CREATE INDEX ON crate_orders (lower(CAST(b AS text))); CREATE INDEX ON crate_orders (c) WHERE c IS NOT NULL
! ALTER TABLE crate_orders ALTER a TYPE crate_size USING a::crate_size
! ALTER TABLE crate_orders ALTER b TYPE crate_size USING b::crate_size
ALTER TABLE crate_orders ALTER c TYPE crate_size USING c::crate_size
INSERT INTO crate_orders VALUES (1, 1, 'small'), (2, 1, 'small') ON CONFLICT (rider_id) WHERE a = 'small' DO NOTHING

-- A WHEN clause depends on a field that it selects from a row in parentheses.
CREATE TABLE tolls (id int PRIMARY KEY, fare int, "Tip" int); CREATE TABLE toll_audits (id int); INSERT INTO tolls VALUES (1, 900, 0)
CREATE FUNCTION audit_toll() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO toll_audits VALUES (NEW.id); RETURN NEW; END $$
CREATE TRIGGER audit_fare AFTER UPDATE ON tolls FOR EACH ROW WHEN ((NEW).fare <> ((OLD)) . FARE AND NEW.fare > 0 AND (NEW)."Tip" = 0) EXECUTE FUNCTION audit_toll()
! ALTER TABLE tolls DROP "Tip"
! ALTER TABLE tolls ALTER "Tip" TYPE text
ALTER TABLE tolls RENAME fare TO fare_cents
ALTER TABLE tolls RENAME "Tip" TO tip
UPDATE tolls SET fare_cents = 901
ALTER TABLE tolls ADD fare numeric
UPDATE tolls SET fare_cents = 902; SELECT count(*) FROM toll_audits

-- A whole row in a view has the columns that its input gains later, unlike a *.
CREATE TABLE fares (id int PRIMARY KEY, cents int); CREATE TABLE fare_notes (note text); INSERT INTO fares VALUES (1, 900), (2, 900); INSERT INTO fare_notes VALUES ('a')
CREATE VIEW fare_ids AS SELECT id FROM fares
CREATE VIEW fare_rows AS SELECT id, to_jsonb(f) AS document, to_json(f.*)::text AS star, f::text AS whole, f IS NOT NULL AS is_complete, ROW(f.*)::text AS expanded, (f).cents FROM fares f
CREATE VIEW fare_summary AS SELECT jsonb_agg(f ORDER BY id) AS documents, (SELECT to_jsonb(n) FROM fare_notes n) AS note, (SELECT max(i::text) FROM fare_ids i) AS of_view, (SELECT max(s::text) FROM (SELECT * FROM fares) s) AS of_subquery FROM fares f
CREATE VIEW joined_fares AS SELECT n, to_jsonb(f) AS document FROM generate_series(1, 3) n LEFT JOIN fares f ON f.id = n
ALTER TABLE fares ADD tip int, ADD n text DEFAULT 'x'; ALTER TABLE fare_notes ADD author text; CREATE OR REPLACE VIEW fare_ids AS SELECT id, cents FROM fares
UPDATE fares SET tip = 100 WHERE id = 1
SELECT * FROM fare_rows; SELECT * FROM fare_summary; SELECT * FROM joined_fares
ALTER TABLE fares RENAME tip TO gratuity
ALTER TABLE fares DROP n
SELECT * FROM fare_rows; SELECT * FROM fare_summary; SELECT * FROM joined_fares

-- A cast of a clock keyword is not immutable, so an index refuses it, and an update tests its constraint again.
CREATE TABLE timed_passes (id int PRIMARY KEY, note text, expires timestamp CHECK (expires >= ('now'::text)::timestamp), keyword text, starts time CHECK (starts = keyword::time))
! CREATE INDEX ON timed_passes (id) WHERE expires > ('now'::text)::timestamp
! CREATE INDEX ON timed_passes ((expires::date - ('today'::text)::date))
INSERT INTO timed_passes VALUES (1, NULL, localtimestamp, NULL, NULL), (2, NULL, NULL, 'now', localtime)
! UPDATE timed_passes SET note = 'used' WHERE id = 1
! UPDATE timed_passes SET note = 'used' WHERE id = 2

-- A * in a row constructor of a WHEN clause has the columns of the trigger's creation.
CREATE TABLE gates (id int PRIMARY KEY, "Lane" int); INSERT INTO gates VALUES (1, 1)
CREATE TRIGGER audit_star AFTER UPDATE ON gates FOR EACH ROW WHEN (ROW(OLD.*) IS DISTINCT FROM ROW(NEW . *) AND ((NEW.*), 2 * 3) IS DISTINCT FROM ((OLD).*, 6)) EXECUTE FUNCTION audit_toll()
CREATE TRIGGER audit_whole AFTER UPDATE ON gates FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION audit_toll()
ALTER TABLE gates ADD height int
UPDATE gates SET height = 2; SELECT count(*) FROM toll_audits
ALTER TABLE gates RENAME "Lane" TO lane
UPDATE gates SET lane = 2; SELECT count(*) FROM toll_audits
! ALTER TABLE gates DROP lane
ALTER TABLE gates DROP height

-- A failure skips the CLOSE that follows it.
DECLARE held CURSOR WITH HOLD FOR SELECT 1 AS one
! INSERT INTO gates VALUES (1, 1); CLOSE held
FETCH held; CLOSE held

-- A cast of an array reads the clock as that of its elements does.
CREATE TABLE timed_permits (id int PRIMARY KEY, note text, keywords text[], expires timestamp CHECK (expires >= (keywords::timestamp[])[1]), starts date[])
! CREATE INDEX ON timed_permits (id) WHERE expires > ('{now}'::text[]::timestamp[])[1]
INSERT INTO timed_permits VALUES (1, NULL, '{now}', localtimestamp)
! UPDATE timed_permits SET note = 'used'

-- A check and an index keep the implicit casts between numbers when a column changes its type.
CREATE TABLE rebates (id int PRIMARY KEY, ratio float8 CHECK (ratio <= 0.1), third float8 CHECK (third / 3 * 3 = third), half float8 CHECK (half / -2 < 0), cents numeric, parts int, CHECK (cents / parts > 0 AND cents BETWEEN 0 AND 100))
CREATE UNIQUE INDEX ON rebates ((cents / 2)) WHERE coalesce(half, 1) / 2 > 0
INSERT INTO rebates VALUES (1, 0.1, 1, 1, 2, 4), (2, 0.1, 1, 1, 3, 4)
ALTER TABLE rebates ALTER ratio TYPE numeric, ALTER third TYPE numeric, ALTER half TYPE int, ALTER cents TYPE bigint
INSERT INTO rebates VALUES (3, 0.10000000000000000001, 1, 1, 4, 8), (4, 0, 1, 1, 5, 8)
! INSERT INTO rebates VALUES (5, 0, 1, 1, 5, 8)
! INSERT INTO rebates VALUES (5, 0.11, 1, 1, 6, 8)
! INSERT INTO rebates VALUES (5, 0, 1, 1, 101, 8)
ALTER TABLE rebates ALTER parts TYPE smallint, ALTER cents TYPE int
INSERT INTO rebates VALUES (5, 0, 1, 1, 6, 8); SELECT * FROM rebates

-- The casts are those from before the statement, which converts both operands.
CREATE TABLE splits (id int PRIMARY KEY, total numeric, parts numeric CHECK (total / parts > 0), low float8, high float8 CHECK (low < high), amount int CHECK (amount / 2.0 <= 0.5))
ALTER TABLE splits ALTER total TYPE int, ALTER parts TYPE int, ALTER low TYPE numeric, ALTER high TYPE numeric, ALTER amount TYPE float8
! INSERT INTO splits (id, total, parts) VALUES (1, 1, 2)
INSERT INTO splits (id, low, high, amount) VALUES (2, 1, 1.00000000000000000001, 1.0000000000000002)

-- A comparison with a small integer stays numeric through two conversions.
CREATE TABLE factors (id int PRIMARY KEY, x numeric CHECK (x > 1)); INSERT INTO factors VALUES (1, 3)
ALTER TABLE factors ALTER x TYPE int
UPDATE factors SET x = x - 1 WHERE id = 1
! UPDATE factors SET x = x - 1 WHERE id = 1
ALTER TABLE factors ALTER x TYPE float8
! INSERT INTO factors VALUES (2, 1.0000000000000002)

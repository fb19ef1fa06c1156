-- A stored definition keeps its meaning. A view does not see the columns that are appended to one that it reads.
CREATE TABLE d_trips (id int PRIMARY KEY, city text, fare float8); INSERT INTO d_trips VALUES (1, 'Paris', 1000), (2, 'Paris', 10)
CREATE VIEW d_base AS SELECT city FROM d_trips
CREATE VIEW d_distinct AS SELECT count(*) FROM (SELECT DISTINCT * FROM d_base) d
CREATE VIEW d_natural AS SELECT city FROM (SELECT 'Paris' AS city, 7 AS id) s NATURAL JOIN d_base
CREATE VIEW d_outer AS SELECT id FROM (SELECT 7 AS id) t WHERE EXISTS (SELECT FROM d_base WHERE id = 7)
CREATE VIEW d_star AS SELECT * FROM d_base
CREATE OR REPLACE VIEW d_base AS SELECT city, id FROM d_trips
CREATE VIEW d_later AS SELECT * FROM d_base b (town)
CREATE OR REPLACE VIEW d_base AS SELECT city, id, fare FROM d_trips
SELECT * FROM d_distinct
SELECT * FROM d_natural
SELECT * FROM d_outer
SELECT * FROM d_star
SELECT * FROM d_later
SELECT * FROM d_base
CREATE OR REPLACE VIEW d_star AS SELECT * FROM d_base
SELECT * FROM d_star

-- Only the views that use an object depend on it.
CREATE TABLE d_rates (id int PRIMARY KEY); CREATE FUNCTION d_count(n int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM d_rates WHERE id = n); END $$
CREATE VIEW d_counts AS SELECT d_count(id) FROM d_trips
DROP TABLE d_rates CASCADE
CREATE TABLE d_rates (id int PRIMARY KEY)
SELECT * FROM d_counts
CREATE VIEW d_escaped AS SELECT * FROM U&"d_r\0061tes"
! DROP TABLE d_rates
DROP VIEW d_escaped; CREATE VIEW d_class AS SELECT 'D_Rates'::regclass::text
! DROP TABLE d_rates
CREATE OR REPLACE VIEW d_distinct AS SELECT count(*) FROM d_class
DROP TABLE d_rates CASCADE
SELECT viewname FROM pg_views WHERE viewname LIKE 'd\_%'

-- A new routine gets no stored call, and no call whose arguments it does not accept.
CREATE VIEW d_levels AS SELECT id, log(fare), date(timestamp '2024-01-02 10:00'), to_char(id::numeric, '99'::text) FROM d_trips
CREATE TABLE d_drivers (id int PRIMARY KEY, hired_at timestamp, is_marked bool)
CREATE FUNCTION d_mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.is_marked := true; RETURN NEW; END $$
CREATE TRIGGER d_age BEFORE INSERT ON d_drivers FOR EACH ROW WHEN (NOT"age"(NEW.hired_at, timestamp '2020-01-01') < interval '1 year') EXECUTE FUNCTION d_mark()
CREATE FUNCTION log(x float8) RETURNS float8 LANGUAGE sql AS 'SELECT ln(x)'
CREATE FUNCTION age(a timestamp, b timestamp) RETURNS interval LANGUAGE sql AS $$ SELECT interval '0' $$
CREATE FUNCTION to_char(n numeric, unit text) RETURNS text LANGUAGE sql AS 'SELECT unit'
SELECT * FROM d_levels
INSERT INTO d_drivers VALUES (1, '2024-01-01') RETURNING *
DROP FUNCTION public.log; DROP FUNCTION public.age; DROP FUNCTION public.to_char
CREATE FUNCTION age(born_on date) RETURNS int LANGUAGE sql AS 'SELECT 7'; CREATE PROCEDURE log(message text) LANGUAGE sql AS 'SELECT message'
SELECT age(date '2000-01-01'), age(timestamp '2024-01-01', timestamp '2020-01-01'), log(100::float8)
CREATE VIEW d_ages AS SELECT age(timestamp '2024-01-01', timestamp '2020-01-01')
CREATE VIEW d_own_ages AS SELECT age(date '2000-01-01') IS NULL AS is_null
! DROP FUNCTION public.age
DROP FUNCTION public.age CASCADE; DROP PROCEDURE public.log
SELECT * FROM d_ages
! SELECT * FROM d_own_ages

-- A WHEN clause depends on its routines and sequences.
CREATE FUNCTION d_is_large(n int) RETURNS bool LANGUAGE sql AS 'SELECT n > 100'; CREATE SEQUENCE d_samples
CREATE TRIGGER d_large BEFORE INSERT ON d_drivers FOR EACH ROW WHEN (d_is_large(NEW.id)) EXECUTE FUNCTION d_mark()
CREATE TRIGGER d_sample BEFORE INSERT ON d_drivers FOR EACH ROW WHEN (nextval('d_samples') = 2) EXECUTE FUNCTION d_mark()
! DROP FUNCTION d_is_large
! DROP SEQUENCE d_samples
DROP FUNCTION d_is_large CASCADE
ALTER SEQUENCE d_samples RENAME TO "d_Draws"
INSERT INTO d_drivers VALUES (101), (102), (103) RETURNING *
DROP SEQUENCE "d_Draws" CASCADE
INSERT INTO d_drivers VALUES (104) RETURNING *
SELECT tgname FROM pg_trigger WHERE tgrelid = 'd_drivers'::regclass
CREATE INDEX ON d_trips (lower(U&"c!0069ty" UESCAPE '!'))
DROP VIEW d_base CASCADE; ALTER TABLE d_trips RENAME city TO town
INSERT INTO d_trips VALUES (3, 'Rome')

-- A literal keeps the type that its column gave it.
CREATE TYPE d_size AS ENUM ('s', 'm'); CREATE TYPE d_rank AS ENUM ('m', 's')
CREATE TABLE d_values (id int PRIMARY KEY, a timestamp DEFAULT '2020-01-01 10:00', b timestamptz DEFAULT '2020-01-01 00:00+09', c date DEFAULT '2020-01-01 10:30' CHECK (c >= '2020-01-01'), d bool DEFAULT 't', e char(3) DEFAULT 'ab', f d_size DEFAULT 'm', g timestamp DEFAULT make_date(2020, 1, 1))
INSERT INTO d_values (id) VALUES (1)
BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; ALTER TABLE d_values ALTER a TYPE timestamptz, ALTER b TYPE timestamp, ALTER c TYPE timestamptz, ALTER d TYPE text, ALTER e TYPE text, ALTER f TYPE text, ALTER g TYPE timestamptz; COMMIT
BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; INSERT INTO d_values (id) VALUES (2); COMMIT
SELECT * FROM d_values
CREATE TABLE d_limits (id int PRIMARY KEY, s text CHECK (s > '9'), n numeric CHECK (n BETWEEN '1.5' AND '9.5'), size d_size, w int CHECK (length(to_hex(w)) <= 8))
CREATE UNIQUE INDEX ON d_limits (id) WHERE size > 's'
INSERT INTO d_limits VALUES (1, '99', 2, 'm', -1)
! ALTER TABLE d_limits ALTER s TYPE int USING s::int
! ALTER TABLE d_limits ALTER size TYPE d_rank USING size::text::d_rank
! ALTER TABLE d_limits ALTER w TYPE bigint
ALTER TABLE d_limits ALTER n TYPE int
! INSERT INTO d_limits (id, n) VALUES (2, 1)

-- A varchar column is compared as text, also after its conversion.
CREATE TYPE d_status AS ENUM ('open', 'paid', 'void')
CREATE TABLE d_invoices (status varchar(20) CHECK (status IN ('open', 'paid')), code varchar(5) CHECK (code <> '0' AND d_invoices.code > '10'), note varchar(5), CHECK (note <> 'a' OR code IS NOT NULL))
INSERT INTO d_invoices VALUES ('open', '9', NULL)
ALTER TABLE d_invoices ALTER status TYPE d_status USING status::d_status, ALTER code TYPE int USING code::int, ALTER note TYPE int USING note::int
INSERT INTO d_invoices VALUES ('paid', 2, 1)
! INSERT INTO d_invoices VALUES ('void', 2, 1)
! INSERT INTO d_invoices VALUES ('paid', 0, 1)
CREATE TABLE d_bills (rider_id int, status varchar(10), previous varchar(10))
CREATE UNIQUE INDEX d_open_bills ON d_bills (rider_id) WHERE status = 'open' AND previous IS NULL
INSERT INTO d_bills VALUES (1, 'open')
! ALTER TABLE d_bills ALTER status TYPE d_status USING status::d_status
ALTER TABLE d_bills ALTER previous TYPE d_status USING previous::d_status
INSERT INTO d_bills VALUES (1, 'open') ON CONFLICT (rider_id) WHERE status = 'open' AND previous IS NULL DO NOTHING

-- A default has the spelling from which ORMs tell constants from expressions.
CREATE TABLE spelled_defaults (a timestamptz DEFAULT current_timestamp, b date DEFAULT current_date, c text DEFAULT 'a'::text || 'b'::text, d int DEFAULT 0::int, e bool DEFAULT false::boolean, f numeric DEFAULT 1.5::numeric, g numeric DEFAULT .5, h text DEFAULT E'it\'s', i date DEFAULT date '2020-01-01', j interval DEFAULT interval '1 day', k text DEFAULT 'x'::text)
SELECT column_name::text, column_default::text FROM information_schema.columns WHERE table_name = 'spelled_defaults'
CREATE TABLE rounded_defaults (a int DEFAULT 2.5::int, b smallint DEFAULT 1e2::smallint)
SELECT column_name::text, column_default LIKE '%::%' FROM information_schema.columns WHERE table_name = 'rounded_defaults'

-- format_type has the fields and the precision of an interval.
CREATE TABLE interval_fields (a interval, b interval day, c interval(2), d interval day to second(1)[], e interval year to month)
SELECT attname::text, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'interval_fields'::regclass AND attnum > 0

-- pg_dump reads the search_path of a routine from proconfig.
CREATE FUNCTION configured_definer() RETURNS int SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE sql AS 'SELECT 1'
CREATE PROCEDURE configured_procedure() SET search_path TO "$user", 'public' LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION configured_by_caller() RETURNS int LANGUAGE sql AS 'SELECT 1'
SELECT proname::text, proconfig::text FROM pg_proc WHERE proname LIKE 'configured%'

-- The * of a row constructor in a check stands for the columns that the table has then.
CREATE TABLE starred_checks (a int, "B" int, CONSTRAINT starred_complete CHECK (row(starred_checks.*) IS NOT NULL))
ALTER TABLE starred_checks ADD CONSTRAINT starred_text CHECK (row(0, (starred_checks).*)::text <> '(0,7,7)'), ADD c int DEFAULT 7
ALTER TABLE starred_checks ADD CONSTRAINT starred_values CHECK (row(starred_checks.*)::text <> '(8,8,7)')
ALTER TABLE starred_checks ADD d int
INSERT INTO starred_checks VALUES (7, 7, NULL, NULL)
! INSERT INTO starred_checks VALUES (1, NULL, 1, 1)
! INSERT INTO starred_checks VALUES (8, 8, 7, 1)
ALTER TABLE starred_checks RENAME a TO e
ALTER TABLE starred_checks RENAME TO renamed_starred_checks
ALTER TABLE renamed_starred_checks DROP c
SELECT conname::text FROM pg_constraint WHERE conname LIKE 'starred%'
CREATE TABLE qualified_checks (a int, CHECK (row(public.qualified_checks.*) IS NOT NULL), CHECK (qualified_checks::text <> '(5,)'), CHECK (to_jsonb(qualified_checks.*) ->> 'a' <> '6'))
ALTER TABLE qualified_checks ADD b int
ALTER TABLE qualified_checks RENAME TO b
ALTER TABLE b RENAME TO renamed_qualified_checks
ALTER TABLE renamed_qualified_checks RENAME b TO c
INSERT INTO renamed_qualified_checks VALUES (1, NULL)
! INSERT INTO renamed_qualified_checks VALUES (NULL, 1)
! INSERT INTO renamed_qualified_checks VALUES (5, NULL)
! INSERT INTO renamed_qualified_checks VALUES (6, 1)

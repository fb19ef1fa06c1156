-- time
CREATE TABLE y_slots (id int PRIMARY KEY, at time, rounded time(1) DEFAULT '10:00:00.26', list time[]); CREATE INDEX ON y_slots (at)
INSERT INTO y_slots (id, at, list) VALUES (1, '9:30', '{1:02,24:00}'), (2, '23:59:59.999999', NULL), (3, '2024-05-06 07:08:09+02', NULL), (4, '04:05 PM', NULL), (5, '040506', NULL)
SELECT *, at + interval '1 month 90 min', at - interval '25 h', at - '01:00'::time, date '2024-02-28' + at, at::interval, at::text, to_jsonb(at) FROM y_slots WHERE at > '05:00'
SELECT min(at), max(at), string_agg(id::text, '' ORDER BY at DESC), sum(extract(hour FROM at)), sum(extract(second FROM at)), max(date_part('epoch', at)) FROM y_slots
SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT timestamptz '1999-01-01 20:00Z'::time, timestamp 'infinity'::time, interval '-1 h'::time, pg_typeof(localtime(2))
! SELECT '24:00:01'::time
! SELECT '2024-05-06'::time
! SELECT ''::time
! SELECT extract(day FROM time '1:00')
? SELECT current_time
BEGIN
SELECT pg_sleep(0.01)
SELECT statement_timestamp() > now(), count(DISTINCT statement_timestamp()) FROM y_slots
UPDATE y_slots SET id = 6 WHERE id = 5 AND statement_timestamp() > now()
COMMIT
SELECT id FROM y_slots

-- inet and cidr
CREATE TABLE y_hosts (address inet PRIMARY KEY, network cidr)
INSERT INTO y_hosts SELECT a, a FROM unnest('{10.0.0.1, 10.0.0.1/8, 10.0.0.0/9, 9.255.0.0/16, 10.128.0.0/8, ::1, 2001:DB8:0:0::1/64, ::ffff:1.2.3.4, ::1.2.3.4, 0.0.0.0/0}'::inet[]) a
SELECT *, address::text, host(address), masklen(address), family(network), network(address), address << '10.0.0.0/8', address <<= network, network >> '10.0.0.1', address && '10.0.0.0/8' FROM y_hosts
SELECT array_agg(address ORDER BY address), min(network), count(*) FILTER (WHERE address = network) FROM y_hosts WHERE address > '1.0.0.0'
! SELECT '10.0.0.1/8'::cidr
! SELECT '10.0.0.256'::inet
? SELECT '10.1/16'::cidr

-- Enums
CREATE TYPE y_state AS ENUM ('open', 'paid', 'closed'); CREATE TYPE y_other AS ENUM ('open')
CREATE TABLE y_orders (id int PRIMARY KEY, state y_state NOT NULL DEFAULT 'open', history y_state[], note text CHECK (note::public.y_state <> 'closed')); CREATE INDEX ON y_orders (state)
INSERT INTO y_orders VALUES (1, DEFAULT, '{open,NULL}', 'open'), (2, 'closed', ARRAY['paid']::y_state[], NULL), (3, 'paid', NULL, NULL)
! INSERT INTO y_orders (id, note) VALUES (4, 'held')
ALTER TYPE y_state ADD VALUE 'held' BEFORE 'paid'
ALTER TYPE y_state ADD VALUE IF NOT EXISTS 'held'
ALTER TYPE y_state ADD VALUE 'new' BEFORE 'open'
INSERT INTO y_orders (id, note) VALUES (4, 'held')
UPDATE y_orders SET state = note::y_state, history = array_append(history, 'new') WHERE id = 4
SELECT *, state::text, state || 'x', pg_typeof(state), state IN ('open', 'held'), state = ANY ('{paid}'), 'paid' = ANY (history), coalesce(history[1], 'closed'), to_jsonb(state) FROM y_orders WHERE state >= 'open'
SELECT array_agg(state ORDER BY state), min(state), max(state) > 'paid', count(DISTINCT state) FROM y_orders
SELECT state FROM y_orders UNION SELECT 'new' UNION SELECT unnest(history) FROM y_orders
CREATE FUNCTION y_advance(s y_state) RETURNS y_state LANGUAGE plpgsql AS $$ DECLARE later y_state := 'closed'; BEGIN IF s < 'paid' THEN later := 'paid'::text; END IF; RETURN later; END $$
SELECT y_advance(state), y_advance('new'), CASE state WHEN 'open' THEN state ELSE 'new' END, greatest(state, 'paid'), nullif(state, 'paid') FROM y_orders
! SELECT 1 FROM y_orders WHERE id = 0 AND state = 'missing'
! SELECT state = note FROM y_orders
! SELECT state = 'open'::y_other FROM y_orders
! SELECT state::y_other FROM y_orders
! UPDATE y_orders SET state = note
! ALTER TABLE y_orders ALTER state SET DEFAULT 'missing'
! ALTER TYPE y_state ADD VALUE 'held'
! ALTER TYPE y_state ADD VALUE 'x' AFTER 'missing'
! CREATE TYPE y_orders AS ENUM ()
! CREATE TABLE y_state (id int)
! DROP TYPE y_state
? ALTER TYPE y_state RENAME VALUE 'new' TO 'draft'
ALTER TYPE y_state RENAME TO y_status
INSERT INTO y_orders (id, note) VALUES (5, 'new') RETURNING pg_typeof(history)
SELECT typname, typtype, typcategory, format_type(t.oid, -1), ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder) FROM pg_type t WHERE oid IN ('y_status'::regtype, 'y_status[]'::regtype)
SELECT column_name::text, data_type::text, udt_name::text, udt_schema::text, column_default::text FROM information_schema.columns WHERE table_name = 'y_orders'
DO $$ BEGIN CREATE TYPE y_other AS ENUM ('a'); EXCEPTION WHEN duplicate_object THEN null; END $$
DROP TYPE y_other; DROP TYPE IF EXISTS y_other
DO $$ BEGIN CREATE TYPE y_other AS ENUM ('a'); EXCEPTION WHEN duplicate_object THEN null; END $$; SELECT 'a'::y_other

-- IntervalStyle
SET IntervalStyle = iso_8601; SET TIME ZONE INTERVAL '-03:30' HOUR TO MINUTE
SELECT i, i::text, ARRAY[i], to_json(i), current_setting('IntervalStyle'), current_setting('TimeZone'), timestamptz 'epoch' FROM unnest('{0, 14 mon -3 d, -1:02:03.5, 1 d 0.000001 s}'::interval[]) i
SET TimeZone = 'Europe/Paris'; UPDATE y_slots SET id = id WHERE id = 1 RETURNING (at - '1:00'::time)::text, timestamptz '2024-07-01Z'
RESET ALL; SELECT interval '1 d'


SELECT '{int,int8,NULL}'::regtype[], 23::oid = ANY ('{int,int2}'::regtype[]), ARRAY[23, 25]::regtype[], ARRAY['pg_class']::regclass[], NULL::text[]::regrole[], '{text}'::regtype[]::text[]
! SELECT '{int,missing}'::regtype[]

-- pg_lsn and xid8
SELECT l, l::text AS t, l > '1/0', l - '0/10', pg_wal_lsn_diff('0/10', l) FROM unnest('{0/0, 16/b374d848, FFFFFFFF/FFFFFFFF, 80000000/0}'::pg_lsn[]) l ORDER BY l
SELECT x, x < '9223372036854775808' FROM unnest('{0, 18446744073709551615, 7}'::xid8[]) x ORDER BY x
SELECT pg_current_wal_lsn() > '0/0', pg_last_wal_receive_lsn(), pg_typeof(CASE pg_is_in_recovery() WHEN 't' THEN '0'::xid8 ELSE pg_current_xact_id() END)
! SELECT '1'::pg_lsn
! SELECT '100000000/0'::pg_lsn
! SELECT '-1/0'::pg_lsn

-- The commands of one ALTER TABLE run in passes.
CREATE TABLE v_items (id int PRIMARY KEY)
ALTER TABLE v_items ADD n int NOT NULL, ALTER n ADD GENERATED ALWAYS AS IDENTITY, ALTER n SET INCREMENT BY 5
ALTER TABLE v_items ADD k int, ALTER k SET INCREMENT BY 7, ALTER k ADD GENERATED ALWAYS AS IDENTITY, ALTER k SET NOT NULL, ALTER k SET START 9
ALTER TABLE v_items ADD j int GENERATED ALWAYS AS IDENTITY, ALTER j RESTART WITH 50
INSERT INTO v_items (id) VALUES (1), (2), (3) RETURNING *
CREATE TABLE v_bounded (id int PRIMARY KEY)
ALTER TABLE v_bounded ADD m int NOT NULL, ALTER m ADD GENERATED ALWAYS AS IDENTITY, ALTER m SET MAXVALUE 30, ALTER m RESTART 30
INSERT INTO v_bounded (id) VALUES (1) RETURNING *
! INSERT INTO v_bounded (id) VALUES (2)
ALTER TABLE v_items VALIDATE CONSTRAINT v_positive, ADD CONSTRAINT v_positive CHECK (id > 0) NOT VALID

-- Sequence options
! ALTER SEQUENCE v_items_n_seq OWNED BY NONE
! ALTER SEQUENCE v_items_n_seq OWNED BY v_items.id
! CREATE SEQUENCE v_invalid CACHE -3
! CREATE SEQUENCE v_invalid CACHE 1.5
! ALTER TABLE v_items ALTER n SET CACHE 0
! CREATE SEQUENCE v_invalid OWNED BY v_items
! CREATE SEQUENCE global.v_invalid OWNED BY v_items.id
! CREATE SEQUENCE v_invalid SEQUENCE NAME other
! CREATE TABLE v_invalid (id int GENERATED ALWAYS AS IDENTITY (AS bigint))
? SELECT last_value FROM v_items_n_seq
? SELECT last_value FROM pg_sequences
! SELECT missing FROM pg_sequences

-- The alias of a join hides the names inside it.
SELECT * FROM (VALUES (1)) p(a), ((VALUES (2)) p(b) CROSS JOIN (VALUES (3)) q(c)) j
SELECT p.* FROM (VALUES (1)) p(a) JOIN ((VALUES (2)) p(b) JOIN LATERAL (SELECT a + b) q(c) ON p.b = 2) j ON p.a < j.c
! SELECT 1 FROM (VALUES (1)) p(a), ((VALUES (2)) p(b) CROSS JOIN LATERAL (SELECT p.b) q) j
! SELECT 1 FROM (VALUES (1)) p(a), ((VALUES (2)) p(b) CROSS JOIN (VALUES (3)) q(c))

-- A literal of an OID alias is resolved before any row is read, unless it is text.
! SELECT count(*) FROM pg_constraint WHERE conname = 'none' AND conrelid = 'missing'::regclass
! SELECT CASE WHEN false THEN 'missing'::regtype END
! DELETE FROM v_items WHERE id = 0 AND n::oid = 'missing'::regnamespace
SELECT CASE WHEN to_regclass('missing') IS NOT NULL THEN 'missing'::text::regclass END

-- Extreme values
SELECT now() < date '999999-12-31', date '999999-12-31' < 'infinity'::timestamp, date '999999-12-31' = localtimestamp, now() BETWEEN date '2000-01-01' AND date '5874897-12-31'
SELECT now() < ALL (ARRAY[date '999999-12-31', date '3000-01-01']), nullif(date '999999-12-31', now()), date '999999-12-31' IS DISTINCT FROM now()
SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT timestamp '4714-11-24 00:00 BC' < now(), timestamp '4714-11-24 00:00 BC' > '-infinity'::timestamptz
! SELECT date '999999-12-31'::timestamp
SELECT interval '-9223372036854775808 us', interval '-2147483648 days', interval '9223372036854775807 us'
! SELECT interval '-9223372036854775808 us ago'
! SELECT interval '-9223372036854775808 ms'

-- Valid in PostgreSQL
? SELECT ROW(8)::v_items
? CREATE FUNCTION v_get_id(r v_items) RETURNS int LANGUAGE sql AS 'SELECT r.id'
? CREATE TABLE v_nested (items v_items[])
? SELECT now() AT TIME ZONE 'EST5EDT,M3.2.0,M11.1.0'
? SET TimeZone = 'CET-1CEST'
? SELECT '[1:1][1:2]={{7,8}}'::int[]
? WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT 3 - n FROM r) CYCLE n SET seen TO 1 DEFAULT 0 USING path SELECT n FROM r
? SET transform_null_equals = on
? SET application.tenant = 'a'

-- Tuning settings
SET work_mem = '65536'; SET random_page_cost = 1.10; SELECT set_config('enable_seqscan', 'false', false), current_setting('work_mem'), current_setting('random_page_cost')
SET maintenance_work_mem = '1.5GB'; SHOW maintenance_work_mem
! SET work_mem = '1kB'
! SET work_mem = '64mb'
! SET missing = 1

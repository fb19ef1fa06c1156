CREATE TABLE cells (id int PRIMARY KEY, v int)
CREATE TABLE samples (c char(2), x text, f real, n numeric)
CREATE TABLE pairs (home region, id int, k int, t text, PRIMARY KEY (home, id))
CREATE TABLE vouchers (id int GENERATED ALWAYS AS IDENTITY, n serial, amount numeric UNIQUE)
CREATE SEQUENCE draws; CREATE SEQUENCE other_draws
INSERT INTO cells VALUES (1, 1), (2, 2), (3, 3); INSERT INTO samples VALUES ('a', 'a ', 0.1, 0.1)
INSERT INTO pairs SELECT CASE WHEN g % 2 = 0 THEN 'eu' ELSE 'br' END, g, nullif(g * 7 % 450, 14), CASE WHEN g % 200 = 0 THEN 'x' ELSE g::text END FROM generate_series(1, 700) g
CREATE FUNCTION next_v() RETURNS int LANGUAGE sql AS 'SELECT max(v) + 1 FROM cells'; CREATE FUNCTION count_cells() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM cells); END'; CREATE FUNCTION sum_stable() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(v) FROM cells'; CREATE FUNCTION get_stable(k int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM cells WHERE id = k); EXCEPTION WHEN others THEN RETURN 0; END'; CREATE FUNCTION call_stable() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN sum_stable(); END'; CREATE FUNCTION call_volatile() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(v * 1000 + next_v()) FROM cells'; CREATE FUNCTION sum_recursively(k int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN IF k = 0 THEN RETURN 0; END IF; RETURN sum_recursively(k - 1) + get_stable(k); END'; CREATE PROCEDURE load_next_v(INOUT n int) LANGUAGE plpgsql AS 'BEGIN SELECT max(v) + 1 INTO n FROM cells; END'; CREATE FUNCTION call_procedure() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN CALL load_next_v(n); RETURN n; END'; CREATE FUNCTION clear_v(k int) RETURNS int LANGUAGE sql AS 'UPDATE cells SET v = 0 WHERE id = k RETURNING id'; CREATE FUNCTION draw_value() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('draws'); END $$; CREATE FUNCTION raise_error(k int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'raised %', k; END $$; CREATE FUNCTION get_cell(id int) RETURNS int LANGUAGE sql AS 'SELECT v + id FROM cells WHERE id = get_cell.id + 1'; CREATE FUNCTION purge_cells(is_enabled bool) RETURNS bool LANGUAGE plpgsql AS 'BEGIN IF is_enabled THEN DELETE FROM cells WHERE false; END IF; RETURN is_enabled; END'; CREATE FUNCTION lock_cells(is_enabled bool) RETURNS bool LANGUAGE plpgsql AS 'BEGIN IF is_enabled THEN PERFORM FROM cells FOR SHARE; END IF; RETURN is_enabled; END'

-- A VOLATILE function sees the rows that its statement has written so far.
BEGIN; UPDATE cells SET v = next_v(); SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET v = call_procedure(); SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET v = call_stable(); SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET v = next_v() + (SELECT sum(v) FROM cells b WHERE b.id <= cells.id); SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET id = id + 10, v = next_v(); SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET v = v + 10 WHERE next_v() < 5; SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET v = 10 WHERE id = next_v() - 3 OR next_v() = 11; SELECT * FROM cells; ROLLBACK
BEGIN; DELETE FROM cells WHERE count_cells() > 1; SELECT * FROM cells; ROLLBACK
BEGIN; DELETE FROM cells WHERE id = 4 - count_cells(); SELECT * FROM cells; ROLLBACK
BEGIN; DELETE FROM cells RETURNING count_cells(); SELECT * FROM cells; ROLLBACK
BEGIN; INSERT INTO cells SELECT id + 10, next_v() FROM cells; SELECT * FROM cells; ROLLBACK
BEGIN; INSERT INTO cells VALUES ((SELECT max(id) + 1 FROM cells), next_v()), ((SELECT max(id) + 2 FROM cells), next_v()); SELECT * FROM cells; ROLLBACK
BEGIN; WITH c AS (SELECT id + 10, next_v() FROM cells) INSERT INTO cells SELECT * FROM c; SELECT * FROM cells; ROLLBACK
BEGIN; INSERT INTO cells SELECT id, 0 FROM cells ON CONFLICT (id) DO UPDATE SET v = next_v() + sum_stable(); SELECT * FROM cells; ROLLBACK
! UPDATE cells SET v = clear_v(id + 1)

-- A STABLE function sees the rows at the start of its statement.
BEGIN; UPDATE cells SET v = 9 WHERE id = 1 RETURNING get_stable(id); SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET v = sum_stable() RETURNING sum_recursively(3), call_volatile(); SELECT * FROM cells; ROLLBACK
BEGIN; DELETE FROM cells RETURNING get_stable(id), (SELECT s FROM sum_stable() s); SELECT * FROM cells; ROLLBACK
BEGIN; INSERT INTO cells VALUES (4, sum_stable()), (5, sum_stable()); SELECT * FROM cells; ROLLBACK
BEGIN; INSERT INTO cells SELECT g, sum_stable() FROM generate_series(4, 6) g; SELECT * FROM cells; ROLLBACK
BEGIN; SELECT clear_v(1), sum_stable(), call_stable(); SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET v = 5; SELECT sum_stable(); SELECT * FROM cells; ROLLBACK
BEGIN; DO $$ BEGIN RAISE NOTICE 'raised %', clear_v(3) + sum_stable(); END $$; SELECT * FROM cells; ROLLBACK
? CREATE FUNCTION write_stable() RETURNS int STABLE LANGUAGE sql AS 'DELETE FROM cells RETURNING id'
? CREATE FUNCTION write_immutable() RETURNS void IMMUTABLE LANGUAGE plpgsql AS 'BEGIN DELETE FROM missing; END'
SELECT proname, provolatile FROM pg_proc WHERE proname IN ('next_v', 'sum_stable')

-- The number of calls with side effects.
WITH c AS (SELECT nextval('draws') FROM generate_series(1, 5)) SELECT * FROM c LIMIT 1; SELECT nextval('draws')
WITH c AS (SELECT nextval('draws') FROM cells) (SELECT * FROM c LIMIT 1) UNION ALL (SELECT * FROM c LIMIT 2); SELECT nextval('draws')
WITH c AS (SELECT draw_value() FROM cells) SELECT * FROM c a, c b; SELECT nextval('draws')
WITH c AS (SELECT id, nextval('draws') n FROM cells WHERE id > 0) SELECT (SELECT n FROM c WHERE c.id = a.id LIMIT 1) FROM cells a WHERE id IN (1, 2); SELECT nextval('draws')
SELECT (WITH c AS (SELECT a.id + nextval('draws') n FROM cells) SELECT n FROM c LIMIT 1) FROM cells a; SELECT nextval('draws')
SELECT EXISTS (SELECT nextval('draws') FROM cells), EXISTS (SELECT DISTINCT 1 / (v - 1) FROM cells ORDER BY 1 LIMIT 1); SELECT nextval('draws')
SELECT * FROM (SELECT id, nextval('draws') FROM cells) s WHERE id = 2; SELECT nextval('draws')
SELECT count(*) FROM (SELECT nextval('draws') FROM cells) s; SELECT nextval('draws')
SELECT nextval('draws') % 2, count(*) FROM generate_series(1, 5) GROUP BY 1 ORDER BY 1; SELECT nextval('draws')
SELECT sum(nextval('draws')), sum(nextval('draws')) FROM cells; SELECT nextval('draws')
SELECT (nextval('draws'), 1) < (1000000, 2); SELECT nextval('draws')
SELECT CASE draw_value() WHEN 0 THEN 0 WHEN 1 THEN 1 END; SELECT nextval('draws')
SELECT count(*) FROM cells WHERE id = draw_value(); SELECT nextval('draws')
SELECT DISTINCT ON (home) home, nextval('draws') FROM pairs ORDER BY home; SELECT nextval('draws')
BEGIN; WITH c AS (SELECT clear_v(id) FROM cells) SELECT * FROM c LIMIT 1; SELECT * FROM cells; ROLLBACK
BEGIN; SELECT * FROM (SELECT id, clear_v(id) FROM cells) s WHERE id = 2; SELECT * FROM cells; ROLLBACK
BEGIN; WITH c AS (SELECT nextval('draws') n FROM cells) UPDATE cells SET v = (SELECT n FROM c LIMIT 1); SELECT * FROM cells; ROLLBACK
BEGIN; WITH c AS (SELECT nextval('draws') n FROM cells) UPDATE cells SET v = v + (SELECT n FROM c LIMIT 1) WHERE id = 2; SELECT * FROM cells; ROLLBACK
BEGIN; UPDATE cells SET v = nextval('draws') RETURNING currval('draws'); SELECT * FROM cells; ROLLBACK
WITH c AS (SELECT id, nextval('draws') n FROM cells) INSERT INTO cells SELECT id + 10, n FROM c LIMIT 2
DELETE FROM cells WHERE id > 10 RETURNING v, nextval('draws')
WITH c AS (SELECT id, unnest(ARRAY[7, 8]) u, random() FROM cells ORDER BY id) SELECT id, u, (SELECT b.id + a.id FROM c b LIMIT 1) FROM c a
? SELECT 1; DECLARE clearing CURSOR FOR SELECT clear_v(id) FROM cells

-- A column of a subquery is evaluated only where it is needed.
SELECT q FROM (SELECT id, 6 / (v - 1) AS q FROM cells) s WHERE id = 2
SELECT q FROM (SELECT v - 1 AS d, 6 / (v - 1) AS q FROM cells) s WHERE d <> 0
SELECT CASE WHEN id > 1 THEN q + 1 END FROM (SELECT * FROM (SELECT id, 6 / (v - 1) AS q FROM cells) a) b
SELECT q FROM (SELECT id, 6 / (v - 1) AS q FROM cells) s JOIN cells b ON b.id + 1 = s.id
SELECT q FROM (SELECT v, 6 / (sum(v) - 1) AS q FROM cells GROUP BY v) s WHERE v > 1
SELECT q FROM (SELECT id, 6 / (v - 1) AS q FROM cells UNION ALL SELECT 2, 0) s WHERE id = 2
WITH s AS (SELECT id, 6 / (v - 1) AS q FROM cells) SELECT q FROM s WHERE id > 1 ORDER BY q
SELECT count(*) FROM (SELECT (SELECT v FROM cells) FROM cells) s
SELECT id FROM (SELECT id, 6 / (v - 1) FROM cells ORDER BY id LIMIT 2) s WHERE id > 1
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) FROM cells) s WHERE id = 2
SELECT * FROM (SELECT count(*) n FROM cells) s WHERE n = 2
SELECT * FROM cells a LEFT JOIN (SELECT id, 1 AS one FROM cells) s ON s.id = a.id AND s.id > 1 WHERE s.id IS NULL
! SELECT q FROM (SELECT id, 6 / (v - 1) AS q FROM cells) s WHERE id < 3
! SELECT count(q) FROM (SELECT 6 / (v - 1) AS q FROM cells) s
! SELECT 1 FROM (SELECT 6 / (v - 1) AS q FROM cells) s WHERE q IS NULL
! SELECT 6 / (v - 1) FROM cells UNION ALL SELECT 1
! WITH s AS MATERIALIZED (SELECT id, 6 / (v - 1) AS q FROM cells) SELECT q FROM s WHERE id > 1
! SELECT count(*) FROM (SELECT raise_error(id) FROM cells) s
! INSERT INTO cells SELECT * FROM (SELECT id + 10, 6 / (v - 1) FROM cells) s

-- Correlated subqueries on columns without an index.
SELECT id FROM pairs a WHERE NOT EXISTS (SELECT 1 FROM pairs b WHERE b.k = a.id)
SELECT id FROM pairs a WHERE EXISTS (SELECT 1 FROM pairs b WHERE b.home = a.home AND b.k = a.k AND b.id <> a.id)
SELECT id, (SELECT sum(id) FROM pairs b WHERE b.k % 50 = a.k AND b.id > 9), ARRAY(SELECT id FROM pairs b WHERE b.k = a.k AND home = 'eu' ORDER BY id DESC LIMIT 1) FROM pairs a
SELECT id, (SELECT count(*) FROM pairs b WHERE b.t ~ '^[0-9]' AND b.t::int = a.k) FROM pairs a
SELECT id, (SELECT count(*) FROM pairs b WHERE a.t <> 'x' AND b.k = a.t::int) FROM pairs a
WITH c AS (SELECT k FROM pairs) SELECT id FROM pairs a WHERE EXISTS (SELECT FROM c WHERE c.k = a.id) AND NOT EXISTS (SELECT FROM generate_series(1, 300, 3) g WHERE g = a.k)
SELECT id FROM pairs a WHERE EXISTS (SELECT FROM generate_series(a.id, a.id + 3) g WHERE g = a.k)
BEGIN; UPDATE pairs a SET k = k + 1 WHERE EXISTS (SELECT FROM pairs b WHERE b.k = a.k + 1) RETURNING id, (SELECT count(*) FROM pairs b WHERE b.k = a.k); ROLLBACK
! SELECT (SELECT count(*) FROM pairs b WHERE b.t::int = a.k) FROM pairs a

-- Types of lists, names and rare values.
SELECT 'a'::char(2) = ANY (ARRAY['a ']), 'a'::char(2) <> ALL (ARRAY['a ', 'b']), 'a'::char(2) IN ('a ', 'b')
SELECT c IN (x, 'z'), c NOT IN (x, 'y', 'z'), c IN (x, 'a ', 'z'), f IN (n, 5), f IN (0.1, 5), f = ANY (ARRAY[0.1, 5]) FROM samples
SELECT id FROM pairs WHERE home = ANY (ARRAY['eu']) AND id = ANY (ARRAY[2, '4', 5.0])
SELECT DISTINCT ON (k) k, unnest(ARRAY[7, 8]) FROM (VALUES (1), (2), (1)) s (k) ORDER BY k
SELECT DISTINCT ON (k) k, unnest(ARRAY[7, 8]) u FROM (VALUES (1), (2)) s (k) ORDER BY k, u DESC
SELECT id, generate_series(1, v), v FROM cells ORDER BY id DESC LIMIT 4
SELECT get_cell(1), '\102'::"char", ('\10' || v)::"char", ROW() IS NULL, ROW() IS NOT NULL FROM cells
SELECT sequence_name::text FROM information_schema.sequences WHERE sequence_name LIKE 'vouchers%'
BEGIN; INSERT INTO cells VALUES (3, 3), (4, 4) ON CONFLICT (id) DO UPDATE SET v = 0 RETURNING id, xmax = 0, cells.xmax <> 0; ROLLBACK
! SELECT generate_series(1.0, 2.0, 'NaN')
! SELECT * FROM generate_series(1.0, 'Infinity') LIMIT 1

-- The state of a session.
SELECT nextval('draws'), setval('draws', 500), lastval(), setval('other_draws', 7), lastval()
DISCARD SEQUENCES
! SELECT currval('draws')
! SELECT lastval()
BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; RELEASE a; SHOW transaction_read_only; DELETE FROM cells; ROLLBACK
BEGIN READ ONLY; SAVEPOINT a; RELEASE a; SHOW transaction_read_only; SELECT purge_cells(false); COMMIT
BEGIN READ ONLY; SELECT purge_cells(false), lock_cells(false) FOR UPDATE; COMMIT
BEGIN READ ONLY; SAVEPOINT a
! SELECT id FROM cells WHERE id = 1 FOR UPDATE
! ROLLBACK TO a; SELECT purge_cells(true)
! ROLLBACK TO a; SELECT lock_cells(true)
! ROLLBACK TO a; SELECT * FROM (SELECT id FROM cells) s FOR KEY SHARE OF s
! ROLLBACK TO a; DROP TABLE samples
ROLLBACK TO a; SELECT purge_cells(false); COMMIT
SET default_transaction_read_only = on
SELECT purge_cells(false)
! SELECT 1; SELECT purge_cells(true)
! SELECT id FROM cells FOR UPDATE
! UPDATE cells SET v = v + 1 WHERE id = 1
! DROP TABLE samples
RESET default_transaction_read_only

-- Invalid statements.
! SELECT CASE WHEN false THEN unnest(ARRAY[1, 2]) ELSE 0 END
! SELECT coalesce(1, generate_series(1, 2))
! SELECT 1 = ANY (ARRAY['1'])
! WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 2 FROM (VALUES (1)) s LEFT JOIN r ON true) SELECT n FROM r
! WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 2 WHERE EXISTS (SELECT FROM r)) SELECT n FROM r
! WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT 2 EXCEPT SELECT n FROM r)) SELECT n FROM r
! WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r LIMIT 1) SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT v + 1 FROM (SELECT n FROM r) s LEFT JOIN cells ON id = n) SELECT n FROM r
! SELECT rank() OVER w WINDOW w AS (), w AS ()
! SELECT 1 WINDOW w AS (missing)
! SELECT count() OVER ()
! SELECT id FROM cells FOR UPDATE OF missing
! SELECT rank() OVER () FROM cells FOR UPDATE
! INSERT INTO cells VALUES (1, 1) ON CONFLICT (id) WHERE missing DO NOTHING
! SELECT date '2024 05 xx'

-- Without another transaction, no row is locked.
SELECT id FROM cells ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
DELETE FROM cells WHERE id = (SELECT min(id) FROM (SELECT id FROM cells FOR SHARE NOWAIT) s)
CREATE FUNCTION claim_cell() RETURNS int LANGUAGE sql AS 'SELECT id FROM cells FOR UPDATE SKIP LOCKED'

-- Unsupported features.
? DO $$ DECLARE a int[]; BEGIN a[1] := 5; END $$
? SELECT ctid FROM cells
? CREATE TABLE refunds (amount int REFERENCES vouchers (amount))
? SELECT timestamptz '2024-05-06 12:00 MSK'
? SELECT now() AT TIME ZONE 'MSK'
? SELECT date '2024 05 06'
? SELECT '{2024.127}'::text::date[]
? SELECT timestamp '12:00 2024-05-06'
? SELECT interval 'P0001-02-03'
SELECT '{}'::jsonb - ARRAY['a']
? SELECT 'a' ~<~ 'b'
? SELECT max(ARRAY[v]) FROM cells
SELECT var_pop(1) OVER ()
SELECT corr(v, id ORDER BY id) FILTER (WHERE true) FROM cells
? SELECT rank(1) WITHIN GROUP (ORDER BY v) FROM cells
SELECT * FROM jsonb_each('{}')
? SELECT 1 OPERATOR(public.+) 1
? SELECT 'a' COLLATE public."C"
? SELECT * FROM other.pg_catalog.pg_class
? SELECT * FROM ROWS FROM (generate_series(1, 2) AS (a text))
? INSERT INTO cells VALUES (1, 1) ON CONFLICT (id text_ops) DO NOTHING
? CREATE UNLOGGED SEQUENCE unlogged_draws
? ALTER VIEW cells RENAME COLUMN v TO w

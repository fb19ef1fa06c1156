-- One statement a line. Each must have the same outcome as in PostgreSQL.

-- Expressions and column names
SELECT 1, 'a', NULL, true, 1.5, 10000000000, -2147483648, 'a'::text, 1::bigint + 1, NULL::int, '1'::int::text
SELECT CASE WHEN n > 1 THEN 'x' END, CASE n WHEN 1 THEN 1 WHEN 2 THEN 2.5 ELSE id END, coalesce(n, -1), nullif(n, 2), greatest(n, id, 2), least(n, NULL, 3) FROM a
SELECT id::text, (id + 1)::text, lower(s), s COLLATE "C", (SELECT 1 AS one), (SELECT max(id) FROM k)::text, EXISTS (SELECT 1), (SELECT * FROM (SELECT 1 AS x) t), ROW(1, 'a'), (1, 2) FROM a
SELECT v, c, d, v::varchar, v::varchar(1), c::text, d::numeric(4, 1), coalesce(v, v), coalesce(v, s), CASE WHEN ok THEN c ELSE c END, nullif(v, 'v1'), nullif(d, 2.5), greatest(d, d) FROM a
SELECT nullif(1, 2.5), nullif(1, 1::bigint), nullif('a', 'b'), nullif(1::smallint, 2), nullif(NULL, 1), nullif(1.5::real, 1.5::float8)
SELECT ok AND n > 1, ok OR n > 1, NOT ok, ok IS TRUE, ok IS NOT TRUE, ok IS FALSE, ok IS NOT FALSE, ok IS UNKNOWN, ok IS NOT UNKNOWN, n IS NULL, n NOTNULL FROM a
SELECT n IS DISTINCT FROM 1, n IS NOT DISTINCT FROM NULL, NULL IS DISTINCT FROM NULL, (n, s) IS DISTINCT FROM (1, 's3'), (n, s) IS NULL, (n, s) IS NOT NULL FROM a
SELECT n BETWEEN 1 AND 2, n NOT BETWEEN 1 AND NULL, n BETWEEN SYMMETRIC 2 AND 1, n NOT BETWEEN SYMMETRIC 4 AND 1, '2' BETWEEN n AND 3 FROM a
SELECT n IN (1, 2), n IN (1, NULL), n NOT IN (1, NULL), n NOT IN (1, 2.5), s IN ('s1', v), c IN ('c1', 'c0 '), v IN ('v1', 'v2'), '1' IN (n, id), (n, ok) IN ((1, true), (2, false)), n = ANY (ARRAY[1, 2]), n > ALL (ARRAY[0, 1]) FROM a
SELECT s LIKE 's_', s NOT LIKE '%1', s ILIKE 'S1', s LIKE 's!1' ESCAPE '!', s ~ '[13]' FROM a
SELECT (n, id) < (2, 3), (n, id) <= (2, 1), (n, s, id) > (1, 's3', 2), (n, s) >= (4, 's1'), (n, s) = (1, 's3'), (n, s) <> (1, 's3') FROM a
SELECT current_date = now()::date, current_timestamp = now(), localtimestamp(0) IS NULL, extract(year FROM day), int4('12'), text(1) FROM b
SELECT CASE (random() * 0)::int WHEN 0 THEN 'zero' ELSE 'other' END
SELECT CASE WHEN id > 0 THEN 1 ELSE 1 / (id - id) END FROM a
SELECT k::text FROM k
SELECT count(k.*), count(empty.id) FROM k LEFT JOIN empty USING (id)
SELECT FROM k
SELECT public.k.id, public.k.* FROM public.k
SELECT 1 / (id - 3) FROM k
SELECT 'x'::int
SELECT 1 WHERE 1
SELECT 1 WHERE 't'
SELECT 1 WHERE NULL
SELECT 1 AND true
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
SELECT coalesce(1, 'a')
SELECT 1 IN ('a'::text, 'b')
SELECT (1, 2) = (1, 2, 3)
SELECT missing FROM k
SELECT k.missing FROM k
SELECT missing.id FROM k
SELECT k.id FROM k AS other
SELECT id FROM k, empty
SELECT * FROM k, k
SELECT * FROM missing
SELECT *
SELECT missing(1)
SELECT lower(1)
SELECT lower(DISTINCT 'a')
SELECT true::date
SELECT DEFAULT
SELECT * FROM k AS t (w, x, y, z, extra)

-- Keys and indexes
SELECT * FROM a WHERE home = 'eu' AND id = 3
SELECT * FROM a WHERE id = 3
SELECT * FROM a WHERE home = 'nowhere' AND id = 3
SELECT * FROM a WHERE home = NULL AND id = 3
SELECT * FROM a WHERE home = 'eu' AND id = 3 AND id = 4
SELECT * FROM a WHERE home IN ('us', 'eu', 'us', NULL) AND id IN (2, 9, 2, 1) ORDER BY home DESC, id DESC
SELECT * FROM a WHERE id IN (3, 1) ORDER BY home, id
SELECT * FROM a WHERE home = 'eu' AND id = 2.5
SELECT * FROM a WHERE home = 'eu' AND id = 2.0
SELECT * FROM a WHERE home = 'eu' AND id IN (2.0, 2.4, 3.5, 1e30)
SELECT * FROM a WHERE home = 'eu' AND id > 2.4 AND id < 5.6
SELECT * FROM a WHERE home = 'eu' AND id > 2.6 AND id < 5.4
SELECT * FROM a WHERE home = 'eu' AND id > -1e30 AND id < 'NaN'::numeric
SELECT * FROM a WHERE home = 'eu' AND id > NULL::numeric
SELECT * FROM a WHERE home = 'eu' AND id = 2::float8
SELECT * FROM a WHERE home = 'eu' AND id::numeric(2, -1) = 10
SELECT * FROM a WHERE home = 'eu'::varchar AND 2 < id AND 5 >= id ORDER BY id DESC LIMIT 2
SELECT * FROM a WHERE home = 'eu'::char(4) AND n = 4::smallint AND NOT ok
SELECT * FROM a WHERE home > 'br' AND (n, id) > (1, 3) ORDER BY n, id, home
SELECT * FROM k WHERE id < 10000000000 AND id > -10000000000
SELECT id, n FROM a WHERE home = 'eu' ORDER BY n DESC, ok DESC, id DESC LIMIT 4
SELECT id, n FROM a WHERE home = 'eu' ORDER BY n NULLS FIRST, ok, id LIMIT 4
SELECT home, id FROM a WHERE s = 's1' ORDER BY home, id
SELECT * FROM a WHERE home = 'us' AND id IN (SELECT n FROM k) ORDER BY id
SELECT * FROM k WHERE id = (SELECT max(n) FROM k) FOR UPDATE

-- Joins
SELECT * FROM a JOIN b ON b.home = a.home AND b.a_id = a.id WHERE a.home = 'eu'
SELECT * FROM a LEFT JOIN b ON b.home = a.home AND b.a_id = a.id AND b.n > 1 WHERE a.home = 'eu'
SELECT * FROM a LEFT JOIN b ON b.a_id = a.id AND a.ok WHERE b.id IS NULL
SELECT * FROM a RIGHT JOIN k USING (n)
SELECT * FROM a FULL JOIN k USING (id, n)
SELECT * FROM k FULL JOIN empty USING (id)
SELECT * FROM empty FULL JOIN k ON k.id = empty.id AND k.n > 1
SELECT * FROM a NATURAL JOIN b
SELECT j.* FROM (a JOIN k USING (id)) AS j WHERE j.id = 2
SELECT * FROM k CROSS JOIN k AS other WHERE k.id < other.n
SELECT * FROM k LEFT JOIN (a JOIN b USING (home, n)) ON a.id = k.id AND b.id = 1
SELECT * FROM k LEFT JOIN (SELECT 1 AS one, id FROM a WHERE home = 'br') t USING (id)
SELECT * FROM a JOIN k ON a.d = k.id OR a.f = k.n
SELECT * FROM a JOIN k ON a.d = k.id
SELECT * FROM k, LATERAL (SELECT * FROM a WHERE a.n = k.n ORDER BY home, id LIMIT 2) t
SELECT * FROM k LEFT JOIN LATERAL (SELECT id FROM a WHERE a.n = k.id) t ON t.id > 3
SELECT * FROM k, generate_series(1, k.m) g
SELECT * FROM k RIGHT JOIN LATERAL (SELECT k.id) t ON true
SELECT * FROM k, (SELECT k.id) t
SELECT * FROM k JOIN a USING (missing)
SELECT * FROM k JOIN a ON k.id = b.id, b
SELECT * FROM (SELECT 1)

-- Functions in FROM and VALUES
SELECT * FROM generate_series(1, 10, 4)
SELECT g, x.x FROM generate_series(3, 1, -1) g, generate_series(1.5, 3) x
SELECT * FROM generate_series(2147483646, 2147483647) AS t (i)
SELECT * FROM generate_series(timestamp '2026-01-31', '2026-04-01', '1 month')
SELECT * FROM generate_series(1, NULL)
SELECT * FROM generate_series(1, 3, 0)
SELECT id, generate_series(1, m) * 2 FROM k
SELECT id, generate_series(1, 2) AS g FROM k ORDER BY id, g DESC
SELECT generate_series(1, 1000000000) LIMIT 2
SELECT 1 WHERE generate_series(1, 2) = 1
SELECT * FROM lower('A'), upper('b') u, coalesce(1, 2)
VALUES (1, 'a'), (2.5, NULL), ('3', 'c') ORDER BY 1 DESC LIMIT 2
VALUES (1), (1, 2)
VALUES (1), (true)

-- Subqueries and WITH
SELECT id, (SELECT count(*) FROM a WHERE a.n = k.n), (SELECT s FROM a WHERE home = 'br' AND a.id = k.id) FROM k
SELECT (SELECT id FROM k)
SELECT (SELECT id, n FROM k)
SELECT id, m IN (SELECT n FROM a), m NOT IN (SELECT n FROM a WHERE n > 1), m IN (SELECT n FROM empty), id IN (SELECT d FROM a), '1' IN (SELECT n FROM a) FROM k
SELECT id, id > ALL (SELECT n FROM a), id >= ALL (SELECT n FROM a WHERE n < 3), m < ANY (SELECT n FROM a WHERE a.id = k.id), m = ALL (SELECT n FROM empty) FROM k
SELECT id, (n, s) IN (SELECT n, s FROM a), (id, m) = (SELECT 1, 1), (id, m) = (SELECT id, n FROM empty) FROM k
SELECT 1 IN (SELECT 1, 2)
SELECT * FROM k WHERE NOT EXISTS (SELECT FROM a WHERE a.n = k.id AND EXISTS (SELECT FROM b WHERE b.n = k.m AND b.a_id = a.id LIMIT 1))
SELECT id, (SELECT x FROM (SELECT k.id + 1 AS x) t), (SELECT i FROM generate_series(1, 9) i ORDER BY i DESC LIMIT 1 OFFSET k.id) FROM k
WITH t (x) AS (SELECT id, n FROM k WHERE id > 3), u AS (SELECT x + 1 AS y FROM t) SELECT * FROM t, u, t AS again WHERE t.x = y
WITH k AS (SELECT id + 1 AS id FROM k) SELECT * FROM k
WITH t AS (SELECT random() AS r) SELECT x.r = y.r FROM t x, t y
SELECT id, (WITH t AS (SELECT k.id * 2 AS x) SELECT (SELECT x FROM t) + x FROM t) FROM k
WITH t AS (SELECT 1), t AS (SELECT 2) SELECT 1

-- Set operations
SELECT n FROM a UNION SELECT m FROM k ORDER BY n
SELECT n, s FROM a UNION ALL SELECT 2.5, 'x' UNION ALL SELECT '3', NULL
SELECT n FROM a INTERSECT SELECT m FROM k
SELECT n FROM a INTERSECT ALL SELECT m FROM k
SELECT n FROM a EXCEPT SELECT m FROM k
SELECT n FROM a EXCEPT ALL SELECT m FROM k
(SELECT id FROM k ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM k ORDER BY id DESC LIMIT 2) LIMIT 3
SELECT 'a' UNION SELECT 'b' ORDER BY 1
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT 'a'::text
SELECT id FROM k UNION SELECT 1 ORDER BY id + 1

-- Aggregates, DISTINCT, ORDER BY and LIMIT
SELECT count(*), count(n), count(DISTINCT n), sum(n), sum(id), avg(n), min(s), max(d), max(v), min(c), bool_and(ok), sum(f), count(*) FILTER (WHERE ok), count('x'), max('x') FROM a
SELECT count(*), sum(n), max(id) FROM empty
SELECT n, count(*) FROM empty GROUP BY n
SELECT home, n, count(*), sum(DISTINCT id % 2) FROM a GROUP BY home, n HAVING count(*) > 1 OR n IS NULL
SELECT n + 1 AS next, string_agg(s, ',' ORDER BY home DESC, id), string_agg(DISTINCT v, '' ORDER BY v) FROM a GROUP BY next ORDER BY count(*), 1
SELECT (n + 1) * 2, sum(id) FROM a GROUP BY n + 1
SELECT n % 2 AS n, count(*) FROM a GROUP BY n
SELECT s, count(*) FROM k GROUP BY id
SELECT n, (SELECT count(*) FROM k WHERE k.n = a.n) FROM a GROUP BY 1
SELECT n, count(*) FROM a JOIN k USING (n) GROUP BY (n, home)
SELECT 1 FROM k HAVING count(*) > 100
SELECT 1 FROM k GROUP BY ()
SELECT sum(1)
SELECT s, count(*) FROM k
SELECT s FROM a GROUP BY id
SELECT (SELECT a.id) FROM a GROUP BY n
SELECT n FROM a GROUP BY n ORDER BY id
SELECT 1 FROM k WHERE count(*) > 1
SELECT sum(count(*)) FROM k
SELECT count(*) FROM k GROUP BY 1
SELECT count() FROM k
SELECT count(*) FROM k FOR UPDATE
SELECT DISTINCT n, ok FROM a ORDER BY n DESC, ok NULLS FIRST LIMIT 5
SELECT DISTINCT n + 1 FROM a ORDER BY n + 1
SELECT DISTINCT n FROM a ORDER BY id
SELECT DISTINCT ON (n) n, home, id FROM a ORDER BY n, id DESC, home
SELECT DISTINCT ON (n) n FROM a ORDER BY id
SELECT id AS n FROM k ORDER BY n DESC
SELECT id FROM k ORDER BY m DESC NULLS LAST, -id LIMIT 3 OFFSET 2
SELECT id FROM k ORDER BY m USING >, id
SELECT id, n AS id FROM k ORDER BY id
SELECT id FROM k ORDER BY 2
SELECT id FROM k ORDER BY 'a'
SELECT id FROM k ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM k ORDER BY id LIMIT 0
SELECT id FROM k ORDER BY id LIMIT 1.6 OFFSET '1'
SELECT id FROM k ORDER BY id LIMIT 9223372036854775807 OFFSET 5
SELECT id FROM k ORDER BY id FETCH FIRST ROW ONLY
SELECT i FROM generate_series(1, 5000) i ORDER BY i * 7919 % 1009, i DESC LIMIT 5 OFFSET 3
SELECT id FROM k LIMIT -1
SELECT id FROM k OFFSET -1
SELECT id FROM k LIMIT id
SELECT id FROM k LIMIT true

-- INSERT
INSERT INTO b (home, a_id, id) VALUES ('eu', 20, 1), ('us', 20, '2') RETURNING *
INSERT INTO b VALUES ('eu', 21, 1.5, DEFAULT, 5), ('eu', 21, 3, 4, DEFAULT) RETURNING id + 1, b.s, 'x'
INSERT INTO b DEFAULT VALUES
INSERT INTO b VALUES ('eu', 22, 1, 1000)
INSERT INTO a (home, id, v) VALUES ('eu', 22, 'too long')
INSERT INTO a (home, id, v, c, d) VALUES ('eu', 22, 'fits      ', 'c', 1.005) RETURNING v, c, d
INSERT INTO k VALUES (1, 1)
INSERT INTO k VALUES (10, 1), (10, 2)
INSERT INTO k VALUES (10, true)
INSERT INTO k VALUES (10, 1, 'a', 1, 1)
INSERT INTO k (id, n) VALUES (10)
INSERT INTO k (id, id) VALUES (10, 10)
INSERT INTO k (missing) VALUES (10)
INSERT INTO k VALUES (id, 1)
INSERT INTO k SELECT id + 10, '3' FROM k RETURNING id, (SELECT count(*) FROM k)
INSERT INTO k VALUES ((SELECT max(id) + 1 FROM k), 1), ((SELECT max(id) + 2 FROM k), 2) RETURNING id
WITH t AS (SELECT max(id) AS top FROM k) INSERT INTO k VALUES (30, 1), (31, 1) RETURNING (SELECT top FROM t)
INSERT INTO k VALUES (1, 9), (40, 9), (40, 8), (41, 1, 's1') ON CONFLICT DO NOTHING
INSERT INTO k VALUES (1, 9, NULL), (40, 9, NULL), (40, 8, NULL), (41, 1, 's1') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO k VALUES (41, 1, 's1') ON CONFLICT (id) DO NOTHING
INSERT INTO k AS t VALUES (1, 9), (2, 9), (42, 9) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n, m = (SELECT sum(n) FROM k WHERE id <= t.id) WHERE t.id < 50 RETURNING *
INSERT INTO k VALUES (43, 9, 's3') ON CONFLICT (s) DO UPDATE SET id = excluded.id RETURNING *
INSERT INTO k VALUES (1, 9) ON CONFLICT ON CONSTRAINT k_pkey DO UPDATE SET n = 0 WHERE false RETURNING *
INSERT INTO k VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET n = 51
INSERT INTO k VALUES (44, 9), (44, 9) ON CONFLICT (id) DO UPDATE SET n = 1
INSERT INTO k VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET n = n + 1
INSERT INTO k VALUES (1, 9) ON CONFLICT (n) DO NOTHING
INSERT INTO k VALUES (1, 9) ON CONFLICT ON CONSTRAINT missing DO NOTHING
INSERT INTO k VALUES (1, 9) ON CONFLICT DO UPDATE SET n = 1
INSERT INTO k VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING excluded.n

-- UPDATE and DELETE
UPDATE k SET n = m, m = n WHERE id = 2 RETURNING *
UPDATE k SET id = id + 100 WHERE id > 20 RETURNING id
UPDATE k SET n = (SELECT sum(n) % 10 FROM k AS other WHERE other.id < k.id) WHERE id > 0 RETURNING id, n, (SELECT sum(n) FROM k AS other WHERE other.id <= k.id)
UPDATE k SET (n, m) = (m, DEFAULT) WHERE m > 0 AND id < 2 RETURNING *
UPDATE a SET (n, s) = (SELECT n, s FROM k WHERE k.id = a.id) WHERE home = 'us' RETURNING *
UPDATE a SET (n, s) = (SELECT 2, 'x') WHERE home = 'br' RETURNING *
UPDATE a SET (n, s) = (1, 2, 3)
UPDATE a SET n = n + 1 WHERE home = 'eu' AND n >= 1
UPDATE a SET f = k.n FROM k WHERE k.id = a.id AND a.home = 'eu' RETURNING a.id, f, k.s
UPDATE k SET m = 1 FROM a WHERE a.n = k.id
UPDATE b SET n = DEFAULT, s = DEFAULT WHERE a_id = 2 RETURNING *
UPDATE k SET n = NULL WHERE id = 1
UPDATE k SET n = 1, n = 2
UPDATE k SET missing = 1
UPDATE k SET n = count(*)
UPDATE k SET n = 1 RETURNING count(*)
UPDATE k SET n = n + 1, m = m - 1 + 3 WHERE id = 1
UPDATE k SET n = 2 + n WHERE id = 1 AND n > 40
UPDATE k SET n = n + 100 WHERE id = 1
UPDATE k SET n = n + NULL WHERE id = 1
UPDATE k SET n = n + 2147483647 - 2147483647 WHERE id = 1
UPDATE k SET m = m + 32767 WHERE id = 1
UPDATE k SET m = m + 10000000000 - 10000000000 WHERE id = 1
UPDATE k SET m = m + 1 WHERE id = 0
UPDATE k SET m = m + 1 WHERE id = 999
UPDATE k SET m = m + 0.6 WHERE id = 1
UPDATE k SET m = m + (SELECT id FROM k) WHERE id = 1
UPDATE k SET m = m + (SELECT id FROM k) WHERE id = 999
UPDATE k SET n = (n + 40000)::smallint WHERE id = 1
UPDATE k SET m = 5 - m WHERE id = 1
DELETE FROM b WHERE home = 'eu' AND a_id = 2 AND id = 1 RETURNING *
DELETE FROM b USING a WHERE a.home = b.home AND a.id = b.a_id AND a.ok RETURNING b.id, a.s
DELETE FROM k WHERE n < (SELECT avg(n) FROM k) RETURNING id, (SELECT count(*) FROM k AS other WHERE other.id <= k.id)
DELETE FROM a WHERE home = 'eu' AND id IN (SELECT id FROM a WHERE home = 'eu' ORDER BY id LIMIT 2)
SELECT * FROM a
SELECT * FROM b
SELECT * FROM k

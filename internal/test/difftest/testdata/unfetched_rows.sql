-- A FOR loop fetches 10 rows and then 50 at a time, or single rows in a procedure outside a transaction block.
CREATE SEQUENCE fetch_draws
CREATE TABLE fetched (id int PRIMARY KEY, v bigint)
INSERT INTO fetched SELECT i, 0 FROM generate_series(1, 70) i
CREATE FUNCTION mark_fetched(p int) RETURNS int LANGUAGE sql AS 'UPDATE fetched SET v = v + 1 WHERE id = p RETURNING id'
CREATE FUNCTION sum_fetched() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(v) FROM fetched); END $$
CREATE FUNCTION draw_until(p int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN FOR r IN SELECT i, nextval('fetch_draws') FROM generate_series(1, 200) i LOOP EXIT WHEN r.i = p; END LOOP; RETURN lastval(); END $$
SELECT draw_until(1), draw_until(10), draw_until(11), draw_until(60), draw_until(61), draw_until(199), draw_until(0)
CREATE PROCEDURE mark_until(p int) LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN FOR n IN SELECT mark_fetched(id) FROM fetched ORDER BY id LOOP IF n = p THEN RETURN; END IF; END LOOP; END $$
CALL mark_until(3)
SELECT sum_fetched()
BEGIN; CALL mark_until(3); COMMIT
SELECT sum_fetched()
CALL mark_until(12); SELECT sum_fetched()
DO $$ BEGIN CALL mark_until(2); END $$
SELECT sum_fetched()
DO $$ BEGIN CALL mark_until(2); EXCEPTION WHEN division_by_zero THEN NULL; END $$
SELECT sum_fetched()
DO $$ DECLARE n int; BEGIN FOR n IN SELECT mark_fetched(id) FROM fetched ORDER BY id LOOP EXIT; END LOOP; EXCEPTION WHEN division_by_zero THEN NULL; END $$
SELECT sum_fetched()
-- The query's scan does not see the body's writes, and its volatile function does.
CREATE FUNCTION list_sums() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; BEGIN FOR r IN SELECT id, v, n AS first_n, sum_fetched() AS total FROM fetched ORDER BY id LOOP n := n + 1; UPDATE fetched SET v = v + 1 WHERE id = r.id + 20; INSERT INTO fetched VALUES (r.id + 100, 1); RETURN NEXT concat_ws(' ', r.id, r.v, r.first_n, r.total); END LOOP; RETURN NEXT FOUND::text; FOR n IN SELECT sum_fetched() WHERE false LOOP END LOOP; RETURN NEXT concat(FOUND, n); END $$
SELECT * FROM list_sums()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT id, nextval('fetch_draws') AS drawn FROM fetched ORDER BY id LOOP UPDATE fetched SET v = nextval('fetch_draws') - r.drawn WHERE id = r.id; END LOOP; END $$
SELECT sum_fetched()
DO $$ DECLARE n int; BEGIN FOR n IN SELECT nextval('fetch_draws') FROM fetched LOOP n := n / (n - n); END LOOP; EXCEPTION WHEN division_by_zero THEN NULL; END $$
SELECT lastval()

-- A function in FROM runs whole. In a target list, one of LANGUAGE sql runs on demand.
CREATE FUNCTION draw_many() RETURNS SETOF bigint LANGUAGE sql AS $$ SELECT nextval('fetch_draws') FROM generate_series(1, 5) $$
SELECT * FROM draw_many() LIMIT 1
SELECT lastval()
? SELECT draw_many() LIMIT 1
? DECLARE drawing CURSOR FOR SELECT nextval('fetch_draws') FROM fetched; FETCH 1 FROM drawing
DECLARE reading CURSOR FOR SELECT id, current_setting('DateStyle') FROM fetched ORDER BY id FOR UPDATE; FETCH 1 FROM reading

ALTER SEQUENCE fetch_draws RESTART
SELECT lastval()
DROP SEQUENCE fetch_draws
! SELECT lastval()
CREATE SEQUENCE fetch_draws
! SELECT lastval()

-- A locking query omits the rows that its transaction modifies before they are fetched.
CREATE TABLE payouts (id int PRIMARY KEY, v int NOT NULL); CREATE TABLE payees (id int PRIMARY KEY, w int)
CREATE PROCEDURE reset_payouts() LANGUAGE sql AS 'DELETE FROM payouts; DELETE FROM payees; INSERT INTO payouts SELECT generate_series(1, 90), 0; INSERT INTO payees SELECT i, i FROM generate_series(1, 90, 3) i'
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts ORDER BY id FOR UPDATE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts ORDER BY id FOR UPDATE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT sum(v) FROM payouts
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts ORDER BY id LIMIT 40 OFFSET 1 FOR SHARE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts ORDER BY id LIMIT 40 OFFSET 1 FOR SHARE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT sum(v) FROM payouts
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts ORDER BY v, id LIMIT 15 FOR UPDATE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT p.id FROM payouts p LEFT JOIN payees e ON w = p.id ORDER BY v, p.id FOR UPDATE OF p LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT p.id FROM payouts p JOIN payees e ON w = p.id ORDER BY 1 FOR UPDATE OF e LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT s.id FROM payees e JOIN (SELECT * FROM payouts) s ON w = s.id WHERE e.id > 0 ORDER BY 1 FOR UPDATE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM (SELECT * FROM payouts ORDER BY id FOR UPDATE) s LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts ORDER BY id FOR UPDATE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v WHERE id IN (n, n + 1); END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts ORDER BY id FOR UPDATE LOOP seen := seen || ' ' || n; DELETE FROM payouts WHERE id = n + 1; END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts ORDER BY id FOR UPDATE LOOP seen := seen || ' ' || n; BEGIN UPDATE payouts SET v = v + 1 WHERE id = n + 3; PERFORM 1 / (n % 2); EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP; RAISE NOTICE 'raised%', seen; END $$
CREATE FUNCTION settle_payout(p int) RETURNS int LANGUAGE sql AS 'UPDATE payouts SET v = v + 1 WHERE id = p RETURNING id'
CALL reset_payouts(); SELECT id, settle_payout(id + 1) FROM payouts ORDER BY id LIMIT 3 FOR UPDATE; SELECT sum(v) FROM payouts
CALL reset_payouts(); SELECT id, settle_payout(id * 2) FROM payouts ORDER BY id LIMIT 3 FOR UPDATE; SELECT sum(v) FROM payouts
BEGIN; DECLARE due CURSOR FOR SELECT id FROM payouts ORDER BY id FOR UPDATE; DELETE FROM payouts WHERE id IN (1, 3); FETCH 2 due
UPDATE payouts SET v = v + 1 WHERE id = 6; SAVEPOINT s; DELETE FROM payouts WHERE id = 7; ROLLBACK TO s; FETCH 3 due
UPDATE payouts SET v = v WHERE id % 2 = 0; MOVE 2 due; FETCH ALL due; FETCH due; COMMIT
BEGIN; DECLARE due CURSOR FOR SELECT id FROM payouts ORDER BY id LIMIT 2 FOR UPDATE; FETCH due; DELETE FROM payouts WHERE id = 2; FETCH ALL due; COMMIT
BEGIN; DECLARE due CURSOR FOR SELECT id FROM payouts ORDER BY id LIMIT 2 FOR UPDATE; DELETE FROM payouts WHERE id = 4
? FETCH due
ROLLBACK

-- A locking loop replaces the rows that it omits under LIMIT from its snapshot.
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts WHERE id % 4 > 0 ORDER BY v, id LIMIT 25 OFFSET 2 FOR UPDATE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM (SELECT * FROM payouts WHERE id % 4 > 0 ORDER BY v, id LIMIT 25 FOR UPDATE) s LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM (SELECT * FROM payouts WHERE id % 4 > 0 ORDER BY id FOR UPDATE) s LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN WITH s AS (SELECT * FROM payouts ORDER BY v, id LIMIT 25 FOR UPDATE) SELECT id FROM s LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN WITH e AS MATERIALIZED (SELECT w FROM payees) SELECT id FROM payouts p JOIN e ON w = id ORDER BY id LIMIT 14 FOR UPDATE OF p LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts WHERE v = 0 AND id IN (SELECT w FROM payees) ORDER BY id LIMIT 14 FOR UPDATE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM payouts WHERE v = 0 ORDER BY id LIMIT NULL FOR UPDATE LOOP seen := seen || ' ' || n; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; k int := 9; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM (SELECT * FROM payouts ORDER BY v, id FOR UPDATE) s LIMIT k LOOP seen := seen || ' ' || n; k := 1; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; k int := 9; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM (SELECT * FROM payouts ORDER BY v, id OFFSET 2 FOR UPDATE) s LIMIT 14 LOOP seen := seen || ' ' || n; k := 1; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; k int := 9; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM (SELECT * FROM payouts ORDER BY v, id FOR UPDATE) s LIMIT 5 OFFSET 4 LOOP seen := seen || ' ' || n; k := 1; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; k int := 9; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN SELECT id FROM (SELECT * FROM payouts ORDER BY v, id FOR UPDATE) s WHERE id % 2 = 0 LIMIT 5 LOOP seen := seen || ' ' || n; k := 1; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0
DO $$ DECLARE n int; k int := 9; seen text := ''; BEGIN CALL reset_payouts(); FOR n IN WITH d AS (SELECT * FROM payouts ORDER BY v, id FOR UPDATE) SELECT id FROM (SELECT id FROM d) s LIMIT 14 LOOP seen := seen || ' ' || n; k := 1; UPDATE payouts SET v = v + 1 WHERE id = n + 3; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT id FROM payouts WHERE v > 0

-- A locking loop neither repeats nor misses a row if its body changes a setting that its query reads.
CREATE FUNCTION get_first_payout() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('application_name'); END $$
CREATE FUNCTION draw_payout_rank() RETURNS bigint LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN nextval('fetch_draws') % 7; END $$
DO $$ DECLARE r record; seen text := ''; BEGIN CALL reset_payouts(); PERFORM set_config('application_name', '1', true); FOR r IN SELECT id FROM payouts WHERE id + 0 >= current_setting('application_name')::int ORDER BY v, id LIMIT 20 FOR UPDATE LOOP seen := seen || ' ' || r.id; UPDATE payouts SET v = v + 1 WHERE id = 15; PERFORM set_config('application_name', r.id::text, true); END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE r record; seen text := ''; BEGIN CALL reset_payouts(); PERFORM set_config('application_name', '1', true); FOR r IN SELECT id FROM payouts ORDER BY id < get_first_payout(), id LIMIT 20 FOR UPDATE LOOP seen := seen || ' ' || r.id; UPDATE payouts SET v = v + 1 WHERE id = 15; PERFORM set_config('application_name', r.id::text, true); END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE r record; seen text := ''; BEGIN CALL reset_payouts(); PERFORM set_config('application_name', '1', true); FOR r IN SELECT id FROM (SELECT id FROM payouts WHERE id + 0 >= get_first_payout() ORDER BY v, id FOR UPDATE) s LOOP seen := seen || ' ' || r.id; UPDATE payouts SET v = v + 1 WHERE id = 15; PERFORM set_config('application_name', r.id::text, true); END LOOP; RAISE NOTICE 'raised%', seen; END $$
DO $$ DECLARE r record; seen text := ''; BEGIN CALL reset_payouts(); FOR r IN SELECT id FROM payouts ORDER BY draw_payout_rank() * id * 0, id LIMIT 20 FOR UPDATE LOOP seen := seen || ' ' || r.id; UPDATE payouts SET v = v + 1 WHERE id = 15; END LOOP; RAISE NOTICE 'raised%', seen; END $$; SELECT lastval()

-- A write takes the rows of its locking subquery's LIMIT.
CALL reset_payouts(); UPDATE payees SET w = settle_payout(id) WHERE id IN (SELECT id FROM payees ORDER BY id LIMIT 4 FOR UPDATE) RETURNING *
CALL reset_payouts(); UPDATE payees SET w = settle_payout(due.id) FROM (SELECT id FROM payees ORDER BY id LIMIT 4 FOR UPDATE) due WHERE payees.id = due.id RETURNING *
CALL reset_payouts(); DELETE FROM payees WHERE id = (SELECT id FROM payees ORDER BY id LIMIT 1 FOR UPDATE) RETURNING settle_payout(id)

-- A cursor's locking CTE does not lock its rows again for each row of the result.
CALL reset_payouts()
BEGIN; DECLARE due CURSOR FOR WITH d AS (SELECT id FROM payouts ORDER BY id LIMIT 3 FOR UPDATE) SELECT id FROM payouts p WHERE id <= (SELECT max(id) FROM d WHERE d.id >= p.id) ORDER BY id; FETCH due
UPDATE payouts SET v = 1 WHERE id = 1; FETCH ALL due; COMMIT

-- A cursor returns no modified row of a joined locking subquery.
CREATE TABLE joined_jobs (id int PRIMARY KEY); INSERT INTO joined_jobs VALUES (1), (2)
BEGIN; DECLARE joined CURSOR FOR SELECT d.id FROM (VALUES (1), (2)) v (id), LATERAL (SELECT id FROM joined_jobs WHERE id = v.id FOR UPDATE) d
DELETE FROM joined_jobs WHERE id = 1
? FETCH joined
ROLLBACK

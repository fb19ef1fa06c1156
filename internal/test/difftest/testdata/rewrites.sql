CREATE TABLE purses (id int PRIMARY KEY, balance int); CREATE TABLE empty_purses (id int PRIMARY KEY, balance int); CREATE SEQUENCE purse_draws
INSERT INTO purses VALUES (1, 100), (2, 900)
CREATE FUNCTION withdraw_amount(purse_id int, amount int) RETURNS int LANGUAGE sql AS 'UPDATE purses SET balance = balance - amount WHERE id = purse_id RETURNING amount'

-- An update that has the form of a bounded add evaluates its operands only if it finds a row.
UPDATE purses SET balance = balance + (SELECT withdraw_amount(1, 10)) WHERE id = 9; SELECT * FROM purses
UPDATE purses SET balance = balance + (SELECT withdraw_amount(1, 10)) WHERE id = 2 AND balance < 500; SELECT * FROM purses
UPDATE purses SET balance = balance + (SELECT w FROM withdraw_amount(1, 10) w) WHERE id = 9; SELECT * FROM purses
UPDATE empty_purses SET balance = balance + 1 WHERE id = 9 AND balance > (SELECT withdraw_amount(1, 10)); SELECT * FROM purses
WITH w AS (SELECT withdraw_amount(1, 10) amount) UPDATE purses SET balance = balance + (SELECT amount FROM w) WHERE id = 9; SELECT * FROM purses
UPDATE purses SET balance = balance + (SELECT nextval('purse_draws')) WHERE id = 9; SELECT nextval('purse_draws')
UPDATE purses SET balance = balance + (SELECT withdraw_amount(1, 10)) WHERE id = 2; SELECT * FROM purses
! UPDATE purses SET balance = balance + (SELECT withdraw_amount(1, 10)) WHERE id = 1

-- A minus sign is a part of a numeric literal only.
! SELECT -'5'
! UPDATE purses SET balance = -'5'
! SELECT 1 + -('5')
! SELECT - -E'5' + 1
SELECT -'5'::int, 7 -'5', - -5, -(5), -(-(5.0)), -'5'::numeric n
SELECT N'abc', n'a ' = 'a', length(N'a  ')

-- Lifting literals keeps equal expressions equal.
SELECT id, balance FROM purses GROUP BY (1, 2)
SELECT id + 1, balance FROM purses GROUP BY (id + 1, (balance, id * 2))
SELECT (id + 1)::int8, (id + 2)::decimal(5, 1) FROM purses GROUP BY (id + 1)::bigint, (id + 2)::numeric(5, 1)

SELECT array_agg(DISTINCT x), string_agg(DISTINCT x::text, ','), array_agg(DISTINCT x ORDER BY x DESC) FROM unnest(ARRAY[3, NULL, 1, 3, 2]) x
SELECT r::text, r IS NULL, r IS NOT NULL FROM (SELECT v r FROM (VALUES (1, 2), (1, NULL), (NULL, NULL)) v) s RIGHT JOIN generate_series(1, 2) n ON n = 1
SELECT nullif(date '2024-03-10', timestamp '2024-01-01'), nullif(date '2024-03-10', timestamp '2024-03-10'), nullif(timestamp '2024-03-10', now())
? CREATE FUNCTION concat(a text, b text) RETURNS text LANGUAGE sql AS 'SELECT b || a'
? CREATE FUNCTION sqrt(a int) RETURNS int LANGUAGE sql AS 'SELECT a'
CREATE FUNCTION lower(a text) RETURNS text LANGUAGE sql AS 'SELECT a'; CREATE FUNCTION round(a float8, b int) RETURNS float8 LANGUAGE sql AS 'SELECT a'
SELECT lower('A'), round(1.25::float8, 1)

-- Aggregates of different types are not merged.
SELECT sum(id), sum(id::bigint) / count(*), max(id::smallint), max(id), max(id::bigint), array_agg(id ORDER BY id), array_agg(id::bigint ORDER BY id) FROM purses
SELECT sum(f), sum(f::float8), avg(f), sum(sum(f)) OVER (), sum(sum(f)::float8) OVER () FROM (VALUES (16777216::real), (1)) v (f)
SELECT max(to_hex(-id)), max(to_hex((-id)::bigint)), min(id::real::text), min((id / 3.0)::real::text), min((id / 3.0)::real::float8::text) FROM purses

-- INTO STRICT sets FOUND and ROW_COUNT before it fails.
CREATE FUNCTION select_strictly(k int, OUT was_found bool, OUT n int) LANGUAGE plpgsql AS 'BEGIN PERFORM FROM purses WHERE k = 0; BEGIN SELECT g INTO STRICT n FROM generate_series(1, k) g; EXCEPTION WHEN others THEN END; was_found := FOUND; GET DIAGNOSTICS n = ROW_COUNT; END'
CREATE FUNCTION insert_strictly(k int, OUT was_found bool, OUT n int) LANGUAGE plpgsql AS 'BEGIN PERFORM FROM purses WHERE k = 0; BEGIN INSERT INTO empty_purses SELECT generate_series(k + 1, 2 * k) RETURNING id INTO STRICT n; EXCEPTION WHEN others THEN END; was_found := FOUND; GET DIAGNOSTICS n = ROW_COUNT; END'
SELECT * FROM unnest(ARRAY[0, 1, 3]) k, select_strictly(k) s, insert_strictly(k) i
-- Any other failed statement leaves them unchanged.
CREATE FUNCTION fail_statement(k int, OUT was_found bool, OUT n int) RETURNS SETOF record LANGUAGE plpgsql AS 'BEGIN PERFORM FROM purses WHERE k > 0; BEGIN CASE abs(k) WHEN 1 THEN PERFORM 1 / (k - k); WHEN 2 THEN INSERT INTO purses VALUES (7), (1); WHEN 3 THEN RETURN QUERY SELECT true, 1 / (k - k); WHEN 4 THEN SELECT 1 / (k - k) INTO n; WHEN 5 THEN FOR n IN SELECT 1 LOOP n := 1 / (k - k); END LOOP; ELSE FOR i IN 1..2 LOOP n := 1 / (k - k); END LOOP; END CASE; EXCEPTION WHEN others THEN END; was_found := FOUND; GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT; END'
SELECT * FROM generate_series(-6, 6) k, fail_statement(k)

SELECT (SELECT b + 0 * g FROM nextval('purse_draws') b), (SELECT w + 0 * g FROM withdraw_amount(1, 1) w), (SELECT w FROM withdraw_amount(2, g) w) FROM generate_series(1, 3) g; SELECT * FROM purses
BEGIN
! UPDATE purses SET balance = withdraw_amount(id, 1) WHERE id = 2
ROLLBACK
SELECT first + 2 FROM generate_series(1, 5) first ORDER BY 1 OFFSET +1 ROWS FETCH FIRST +2 ROWS ONLY
CREATE FUNCTION test_records(OUT a bool, OUT b bool, OUT c bool) RETURNS SETOF record LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..3 LOOP DECLARE r record; u record; BEGIN IF i = 2 THEN SELECT i INTO r; END IF; a := r IS NULL; b := r IS NOT NULL; c := u IS NULL; RETURN NEXT; END; END LOOP; END'
SELECT * FROM test_records()

-- RETURN QUERY does not round, but the last statement of a function in LANGUAGE sql does.
CREATE FUNCTION list_prices(n numeric) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT n; END'
CREATE FUNCTION list_days(t timestamp) RETURNS SETOF date LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT t; END'
CREATE FUNCTION round_prices(n numeric) RETURNS SETOF int LANGUAGE sql AS 'SELECT n'
! SELECT * FROM list_prices(1.5)
! SELECT * FROM list_days('2024-01-01 12:00')
SELECT * FROM round_prices(1.5)

-- INTO and FOR convert a row when they assign it, after the query has set FOUND and ROW_COUNT.
CREATE TABLE digits (id int PRIMARY KEY, word text)
INSERT INTO digits VALUES (1, '1'), (2, 'two'), (3, '3')
CREATE TABLE number_pairs (a int PRIMARY KEY, b int)
CREATE FUNCTION convert_digit(k int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE m int; n int; short varchar(2); relation regclass; r number_pairs; total int; code text; BEGIN BEGIN CASE k WHEN 1 THEN SELECT word INTO n FROM digits WHERE id = 2; WHEN 2 THEN SELECT id, word INTO m, n FROM digits WHERE id = 2; WHEN 3 THEN SELECT word, id INTO m, n FROM digits WHERE id = 2; WHEN 4 THEN SELECT * INTO r FROM digits WHERE id = 2; WHEN 5 THEN SELECT word INTO STRICT n FROM digits ORDER BY id; WHEN 6 THEN UPDATE digits SET word = 'one' WHERE id = 1 RETURNING word INTO short; WHEN 7 THEN SELECT 'abc' INTO n; WHEN 8 THEN SELECT 'abc' INTO n WHERE false; WHEN 9 THEN FOR n IN SELECT word FROM digits ORDER BY id LOOP m := n; END LOOP; WHEN 10 THEN FOR r IN SELECT * FROM digits ORDER BY id LOOP EXIT; END LOOP; WHEN 11 THEN SELECT 3000000000 INTO n; ELSE SELECT NULL, 1.5, 'digits' INTO m, n, relation; END CASE; EXCEPTION WHEN others THEN code := SQLSTATE; END; GET DIAGNOSTICS total = ROW_COUNT; RETURN format('%s|%s|%s|%s|%s|%s|%s', code, FOUND, total, m, n, r, relation); END $$
SELECT k, convert_digit(k) FROM generate_series(1, 12) k

-- A row variable is NULL until it or one of its fields is assigned.
CREATE FUNCTION format_pairs() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN FOR k IN 1..6 LOOP DECLARE r number_pairs%ROWTYPE; BEGIN CASE k WHEN 2 THEN r.a := NULL; WHEN 3 THEN SELECT * INTO r FROM number_pairs; WHEN 4 THEN SELECT 1 INTO r.b; WHEN 5 THEN FOR r IN SELECT * FROM number_pairs LOOP END LOOP; ELSE PERFORM r.a; END CASE; RETURN NEXT r::text; RETURN NEXT format('%s|%s|%s|%s|%s|%s', r, r IS NULL, r IS NOT NULL, (r).b, ROW(r.*), ROW(r, 1)); RAISE NOTICE 'raised %', r; END; END LOOP; END $$
SELECT * FROM format_pairs() WITH ORDINALITY

-- RETURN QUERY converts nothing.
CREATE OR REPLACE FUNCTION list_words(k int, word text) RETURNS TABLE (n int, t text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT count(*), word; END'
! SELECT * FROM list_words(1, 'a')
CREATE OR REPLACE FUNCTION list_words(k int, word text) RETURNS TABLE (n int, t text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT k, word::varchar; END'
! SELECT * FROM list_words(1, 'a')
CREATE OR REPLACE FUNCTION list_words(k int, word text) RETURNS TABLE (n int, t text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT k::text, word; END'
! SELECT * FROM list_words(1, 'a')
CREATE OR REPLACE FUNCTION list_words(k int, word text) RETURNS TABLE (n int, t text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT NULL, word; END'
! SELECT * FROM list_words(1, 'a')
CREATE OR REPLACE FUNCTION list_words(k int, word text) RETURNS TABLE (n int, t text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT k::smallint, word WHERE false; END'
! SELECT * FROM list_words(1, 'a')
CREATE OR REPLACE FUNCTION list_words(k int, word text) RETURNS TABLE (n int, t text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT k, NULL; END'
SELECT * FROM list_words(1, 'a')
CREATE OR REPLACE FUNCTION list_words(k int, word text) RETURNS TABLE (n int, t text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY VALUES (k, word); END'
SELECT * FROM list_words(1, 'a')

-- Long lists on several key columns are pruned to the stored values.
CREATE TABLE voxels (a int, b bigint, c text, d numeric, PRIMARY KEY (a, b, c))
CREATE INDEX ON voxels (c, d, b)
INSERT INTO voxels SELECT g % 7, g % 101, (g % 5)::text, nullif(g % 90, 3) * 1.0 FROM generate_series(1, 600) g
SELECT string_agg(s::text, '') FROM (SELECT * FROM voxels WHERE a IN (SELECT generate_series(2, 99)) AND b = ANY (ARRAY(SELECT generate_series(1::bigint, 170, 2))) ORDER BY a, b, c LIMIT 150) s
SELECT string_agg(s::text, '') FROM (SELECT * FROM voxels WHERE a IN (SELECT generate_series(2, 99)) AND b IN (SELECT generate_series(1, 300, 3)) AND c > '1' ORDER BY a DESC, b DESC, c DESC LIMIT 60) s
SELECT * FROM voxels WHERE c IN (SELECT generate_series(2, 99)::text) AND d IN (SELECT nullif(g, 5)::numeric FROM generate_series(1, 400, 2) g)
UPDATE voxels SET b = b + 202 WHERE a IN (SELECT generate_series(2, 2000)) AND b IN (SELECT generate_series(1, 4000, 2)) AND c IN (SELECT generate_series(1, 2000)::text) RETURNING *

-- A quoted default reflects as its value.
CREATE TABLE quoted_defaults (a bool DEFAULT 'true', b bool DEFAULT '0', c bool DEFAULT ' Yes', d int DEFAULT '05', e int DEFAULT '-1', f bigint DEFAULT '0', g smallint DEFAULT '1', h numeric(5,2) DEFAULT '1.5', i numeric DEFAULT '2', j float8 DEFAULT '1.50', k numeric DEFAULT '-0.5')
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'quoted_defaults'
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'quoted_defaults'::regclass

-- A routine that writes runs only for the rows that the plain conditions accept.
CREATE TABLE charged_digits (id int)
CREATE FUNCTION charge_digit(k int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO charged_digits VALUES (k); RETURN true; END'
SELECT id FROM digits WHERE charge_digit(id) AND word = 'two'
UPDATE digits SET word = word WHERE NOT charge_digit(id + 10) AND word <> 'two' AND length(word) = id
SELECT a.id FROM digits a JOIN digits b ON charge_digit(a.id + b.id + 20) AND a.word > b.word
SELECT word FROM digits GROUP BY word HAVING charge_digit(max(id) + 30) AND min(id) = 2
SELECT id FROM (SELECT * FROM digits WHERE charge_digit(id + 40)) s WHERE word = 'two'
CREATE FUNCTION is_digit_charged(k int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM charged_digits WHERE id = k); END'
UPDATE digits SET word = word WHERE charge_digit(id + 50) AND is_digit_charged(id + 50) AND word = 'two'
SELECT id FROM digits WHERE NOT is_digit_charged(id + 60) AND charge_digit(id + 60) AND is_digit_charged(id + 60)
SELECT id FROM digits a WHERE charge_digit(id + 70) AND (SELECT count(*) FROM digits b WHERE b.id < a.id) = 1
UPDATE digits SET word = word WHERE charge_digit(id + 80) AND EXISTS (SELECT FROM digits WHERE word = 'absent')
SELECT id FROM digits WHERE charge_digit(id + 90) AND id + 0 > (SELECT avg(id) FROM digits)
SELECT id FROM digits WHERE charge_digit(id + 100) AND word = ANY (ARRAY(SELECT word FROM digits WHERE id = 2))
SELECT id FROM digits WHERE charge_digit(id + 110) AND (id + 0, word) = (SELECT id, word FROM digits WHERE id = 2)
SELECT id FROM digits WHERE charge_digit(id + 120) AND id NOT IN (SELECT id FROM digits WHERE word = 'two')
SELECT id FROM digits WHERE charge_digit(id + 130) AND 'absent' IN (SELECT word FROM digits)
SELECT id FROM digits WHERE charge_digit(id + 140) AND id + 0 IN (SELECT length(word) FROM digits)
SELECT * FROM charged_digits

-- A function that PostgreSQL inlines, or that has a lower COST, precedes a routine with side effects.
CREATE FUNCTION is_even(k int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT k % 2 = 0'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_even(id); SELECT * FROM charged_digits
CREATE FUNCTION is_volatile(k int) RETURNS bool LANGUAGE sql AS 'SELECT k % 2 = 0 OR k IS NULL'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_volatile(id); SELECT * FROM charged_digits
CREATE FUNCTION is_nested(k int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT NOT is_even(k + 1)'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_nested(id); SELECT * FROM charged_digits
CREATE FUNCTION is_strict(k int) RETURNS bool LANGUAGE sql STRICT AS 'SELECT k % 2 = 0'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_strict(id); SELECT * FROM charged_digits
CREATE FUNCTION is_lax(k int) RETURNS bool LANGUAGE sql STRICT AS 'SELECT coalesce(k, 0) % 2 = 0'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_lax(id); SELECT * FROM charged_digits
CREATE FUNCTION is_dated(k int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT k % 2 = 0 OR now() IS NULL'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_dated(id); SELECT * FROM charged_digits
CREATE FUNCTION is_misdeclared(k int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT k % 2 = 0 OR now() IS NULL'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_misdeclared(id); SELECT * FROM charged_digits
CREATE FUNCTION is_configured(k int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT k % 2 = 0 OR current_setting(''TimeZone'') IS NULL'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_configured(id); SELECT * FROM charged_digits
CREATE FUNCTION is_random(k int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT k % 2 = floor(random())'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_random(id); SELECT * FROM charged_digits
CREATE FUNCTION is_definer(k int) RETURNS bool LANGUAGE sql SECURITY DEFINER AS 'SELECT k % 2 = 0'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_definer(id); SELECT * FROM charged_digits
CREATE FUNCTION is_selected(k int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT id % 2 = 0 FROM digits WHERE id = k'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_selected(id); SELECT * FROM charged_digits
CREATE FUNCTION is_filtered(k int) RETURNS bool LANGUAGE sql AS 'SELECT true WHERE k % 2 = 0'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_filtered(id); SELECT * FROM charged_digits
CREATE FUNCTION is_subquery(k int) RETURNS bool LANGUAGE sql AS 'SELECT (SELECT k % 2 = 0)'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_subquery(id); SELECT * FROM charged_digits
CREATE FUNCTION is_second(k int) RETURNS bool LANGUAGE sql AS 'SELECT 1; SELECT k % 2 = 0'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_second(id); SELECT * FROM charged_digits
CREATE FUNCTION is_cheap(k int) RETURNS bool LANGUAGE sql COST 2.5 AS 'SELECT 1; SELECT k % 2 = 0'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_cheap(id); SELECT * FROM charged_digits
CREATE FUNCTION is_wrapper(k int) RETURNS bool LANGUAGE sql AS 'SELECT is_second(k)'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_wrapper(id); SELECT * FROM charged_digits
CREATE FUNCTION charge_inlined(k int) RETURNS bool LANGUAGE sql AS 'SELECT charge_digit(k)'
CREATE FUNCTION charge_costly(k int) RETURNS bool LANGUAGE sql COST 1000 AS 'SELECT 1; SELECT charge_digit(k)'
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_volatile(id + floor(random())::int); SELECT * FROM charged_digits
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_even(id + floor(random())::int); SELECT * FROM charged_digits
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_volatile(id + (SELECT 0)); SELECT * FROM charged_digits
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_inlined(id) AND is_even(id); SELECT * FROM charged_digits
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_inlined(id) AND is_digit_charged(id); SELECT * FROM charged_digits
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_costly(id) AND is_second(id); SELECT * FROM charged_digits
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND is_digit_charged(id) AND NOT is_even(k => id); SELECT * FROM charged_digits
DELETE FROM charged_digits; SELECT id FROM digits WHERE charge_digit(id) AND word <> current_setting('TimeZone') AND length(current_setting('TimeZone')) < id - 9; SELECT * FROM charged_digits

-- The session's functions have the type name.
CREATE FUNCTION list_session_names() RETURNS TABLE (a name, b name, c name) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT current_user, current_database(), current_schema(); END'
SELECT count(*) FROM list_session_names()

-- The assignment of a row takes the row that its subquery returns, and no discarded one.
CREATE TABLE r_fares (k int, at int, cents int, label text, PRIMARY KEY (k, at)); CREATE TABLE r_latest (k int PRIMARY KEY, cents int, label text)
INSERT INTO r_fares VALUES (1, 1, 10, 'old'), (1, 2, 20, 'middle'), (1, 3, 30, 'new'), (2, 1, 40, 'only'); INSERT INTO r_latest VALUES (1), (2), (3)
UPDATE r_latest SET (cents, label) = (SELECT DISTINCT ON (f.k) cents, label FROM r_fares f WHERE f.k = r_latest.k ORDER BY f.k, at DESC) RETURNING *
UPDATE r_latest SET (cents, label) = (SELECT DISTINCT ON (k) cents + 1, 'literal' FROM r_fares WHERE k = 1 ORDER BY k, at DESC) RETURNING *
UPDATE r_latest SET (cents, label) = (SELECT DISTINCT ON (k) cents, label FROM r_fares ORDER BY k DESC, at OFFSET 1) RETURNING *
UPDATE r_latest SET (cents, label) = (SELECT * FROM (SELECT DISTINCT ON (f.k) cents, label FROM r_fares f WHERE f.k = r_latest.k ORDER BY f.k, at) s) RETURNING *
UPDATE r_latest SET (cents, label) = (SELECT * FROM (SELECT cents, label FROM r_fares f WHERE f.k = r_latest.k OFFSET 0) s WHERE cents = 20) RETURNING *
UPDATE r_latest SET (cents, label) = (SELECT cents, label FROM r_fares f WHERE f.k = r_latest.k EXCEPT SELECT cents, label FROM r_fares WHERE at > 1) RETURNING *
UPDATE r_latest SET (cents, label) = (SELECT max(cents), min(label) FROM r_fares f WHERE f.k = r_latest.k GROUP BY at HAVING at = 1) RETURNING *
INSERT INTO r_latest VALUES (1), (2), (3) ON CONFLICT (k) DO UPDATE SET (label, cents) = (SELECT DISTINCT ON (f.k) label, cents FROM r_fares f WHERE f.k = excluded.k ORDER BY f.k, at DESC) RETURNING *
SELECT k, (cents, label) = (SELECT DISTINCT ON (f.k) cents, label FROM r_fares f WHERE f.k = r_latest.k ORDER BY f.k, at DESC) FROM r_latest

-- A condition on a subquery decides for which rows its targets are evaluated.
CREATE TABLE p_fees (id int PRIMARY KEY, k int, phone personal.text); CREATE TABLE p_calls (id int)
INSERT INTO p_fees VALUES (1, 1, 'phone-a'), (2, 1, 'phone-b'), (3, 2, 'phone-c')
CREATE FUNCTION log_call(p int) RETURNS int LANGUAGE sql AS 'INSERT INTO p_calls VALUES (p) RETURNING id'
CREATE FUNCTION is_first_fee(p int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN p = 1; END'
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q WHERE phone = 'phone-a'; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q WHERE id = (SELECT max(k) FROM p_fees); SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q WHERE n = 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q WHERE n BETWEEN 2 AND 3 AND c = 2; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q WHERE is_first_fee(n); SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q WHERE id NOT IN (SELECT k FROM p_fees); SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q WHERE id = (SELECT k FROM p_fees f WHERE f.id = q.id); SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) s) q WHERE upper(phone) = 'PHONE-B'; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees UNION ALL SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q WHERE phone = 'phone-a'; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, log_call(id) AS c FROM p_fees UNION ALL (SELECT id, log_call(id) AS c FROM p_fees LIMIT 5) UNION ALL SELECT 1.0, NULL) q WHERE id = 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, log_call(id) AS c FROM p_fees UNION (SELECT id, log_call(id) AS c FROM p_fees LIMIT 5)) q WHERE id = 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, log_call(id) AS c FROM p_fees UNION SELECT id, log_call(id) AS c FROM p_fees) q WHERE id = 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, log_call(id) AS c FROM p_fees INTERSECT ALL SELECT id, log_call(id) AS c FROM p_fees) q WHERE id = 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, log_call(id) AS c FROM p_fees EXCEPT SELECT id, log_call(id) AS c FROM p_fees) q WHERE id = 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT k, sum(log_call(id)) FROM p_fees GROUP BY k) q WHERE k = 2; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT count(*), log_call(k) FROM p_fees GROUP BY k) q WHERE count = 2; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT DISTINCT k, log_call(id) FROM p_fees) q WHERE k = 2; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, k, rank() OVER (PARTITION BY k ORDER BY id), log_call(id) FROM p_fees) q WHERE k = 1 AND id = 2; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT q.c FROM (SELECT id, k, phone, id + 0 AS n, log_call(id) AS c FROM p_fees) q LEFT JOIN p_fees f ON f.id = q.k WHERE q.phone = 'phone-b'; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT * FROM (SELECT id, log_call(id) FROM p_fees UNION ALL (SELECT id, log_call(id) FROM p_fees LIMIT 5) UNION ALL SELECT 1, NULL) q WHERE id = 1; SELECT * FROM p_calls

-- A sort key that repeats a target is evaluated once.
DELETE FROM p_calls; SELECT log_call(id + 2) FROM p_fees ORDER BY log_call(id + 2) LIMIT 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT log_call(id + 2) FROM p_fees ORDER BY log_call(id + 3) LIMIT 1; SELECT * FROM p_calls

-- RESTRICT also refuses an equal key with another representation.
CREATE TABLE p_rates (k numeric PRIMARY KEY, c char(3) UNIQUE); CREATE TABLE p_uses (k numeric REFERENCES p_rates ON UPDATE RESTRICT, c char(3) REFERENCES p_rates (c) ON UPDATE RESTRICT)
INSERT INTO p_rates VALUES (1.0, 'a'), (2.0, 'b'); INSERT INTO p_uses VALUES (1.0, 'a')
! UPDATE p_rates SET k = 1.000 WHERE k = 1
UPDATE p_rates SET k = 1.0, c = 'a ' WHERE k = 1; UPDATE p_rates SET k = 2.00 WHERE k = 2; SELECT * FROM p_rates

-- The operands of an inlined AND are ordered separately.
CREATE FUNCTION is_due_fee(p int, q int) RETURNS boolean LANGUAGE sql AS 'SELECT q + 0 = 1 AND is_first_fee(p)'
CREATE FUNCTION log_due_fee(p int, q int) RETURNS boolean LANGUAGE sql AS 'SELECT log_call(p) IS NOT NULL AND is_due_fee(q => q, p => p)'
DELETE FROM p_calls; SELECT id FROM p_fees WHERE log_call(id) IS NOT NULL AND is_due_fee(id, k); SELECT * FROM p_calls
DELETE FROM p_calls; SELECT id FROM p_fees WHERE log_due_fee(id, k); SELECT * FROM p_calls
DELETE FROM p_calls; SELECT id FROM p_fees WHERE NOT log_due_fee(id, k); SELECT * FROM p_calls

-- A STABLE operand of an inlined AND reads the snapshot of the calling statement.
CREATE TABLE p_bills (id int PRIMARY KEY, is_paid boolean); INSERT INTO p_bills VALUES (1, false), (2, true), (3, false)
CREATE FUNCTION pay_bill(p int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN UPDATE p_bills SET is_paid = true WHERE id = p; RETURN FOUND; END'
CREATE FUNCTION is_unpaid_bill(p int) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT NOT is_paid FROM p_bills WHERE id = p'
CREATE FUNCTION settle_bill(p int) RETURNS boolean LANGUAGE sql AS 'SELECT pay_bill(p) AND is_unpaid_bill(p)'
SELECT id FROM p_bills WHERE settle_bill(id)
UPDATE p_bills SET is_paid = (id = 2); SELECT i FROM unnest(ARRAY[1, 2, 3, 1]) i WHERE settle_bill(i)

-- A target reads the value of a sort key that it contains.
DELETE FROM p_calls; SELECT log_call(id + 2) * 2 FROM p_fees ORDER BY log_call(id + 2) DESC LIMIT 2; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT log_call(id), log_call(id), log_call(k), log_call(id)::bigint FROM p_fees ORDER BY 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT DISTINCT log_call(id), log_call(id) + 1 FROM p_fees ORDER BY 1; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT log_call(log_call(k)), count(*) FROM p_fees GROUP BY k ORDER BY log_call(k); SELECT * FROM p_calls
DELETE FROM p_calls; SELECT DISTINCT ON (k) -log_call(id) FROM p_fees ORDER BY k, log_call(id) DESC; SELECT * FROM p_calls
DELETE FROM p_calls; SELECT log_call(id) + 1, generate_series(1, 2) FROM p_fees ORDER BY log_call(id); SELECT * FROM p_calls
CREATE SEQUENCE p_tickets; CREATE FUNCTION draw_ticket() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('p_tickets'); END $$
SELECT draw_ticket() + 10 FROM p_fees ORDER BY draw_ticket()
SELECT nextval('p_tickets') + 10, nextval('purse_draws') FROM p_fees ORDER BY nextval('p_tickets')

-- A term of an OR stays behind its guard, also if each operand repeats it.
CREATE TABLE p_orders (id int PRIMARY KEY, state text, code text, total int, parts int, quota int); CREATE TABLE p_autopay (id int PRIMARY KEY)
INSERT INTO p_orders VALUES (1, 'due', '12', 10, 2, 1), (2, 'paid', 'abc', 10, 0, 1), (3, 'cancelled', '7', 10, 2, 1); INSERT INTO p_autopay VALUES (1), (2)
CREATE FUNCTION charge_order(p int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN INSERT INTO p_calls VALUES (p); RETURN true; END'
DELETE FROM p_calls; UPDATE p_orders o SET quota = 2 WHERE state = 'due' AND total < 100 AND charge_order(id) OR state = 'due' AND EXISTS (SELECT FROM p_autopay a WHERE a.id = o.id) AND charge_order(id); SELECT * FROM p_calls
SELECT id FROM p_orders WHERE parts <> 0 AND total / parts > quota AND state = 'paid' OR parts <> 0 AND total / parts > quota AND charge_order(id)

-- A condition on an outer-joined subquery with side effects stays behind its guard, and adds no NULL row.
SELECT a.id FROM p_autopay a LEFT JOIN (SELECT o.*, log_call(id) AS c FROM p_orders o) q ON q.id = a.id AND q.state = 'due' WHERE q.code::int > 1
SELECT a.id FROM p_autopay a LEFT JOIN (SELECT o.*, log_call(id) AS c FROM p_orders o) q ON q.id = a.id WHERE q.state IN ('due', 'late') AND q.code::int > 1
SELECT a.id FROM p_autopay a LEFT JOIN (SELECT o.*, log_call(id) AS c FROM p_orders o) q ON q.id = a.id WHERE q.parts IS DISTINCT FROM 0 AND q.total / q.parts > 1
SELECT a.id FROM p_autopay a LEFT JOIN (p_orders o LEFT JOIN (SELECT id, log_call(id) AS c FROM p_orders) q ON q.id = o.id CROSS JOIN LATERAL (SELECT charge_order(q.id)) z) ON o.id = a.id WHERE q.id = 1; SELECT count(*) FROM p_calls WHERE id IS NULL
-- The number of calls above is undefined, and DO has no row count.
DO 'BEGIN DELETE FROM p_calls; END'

-- A subquery guards the later operands of a negated OR.
SELECT id FROM p_orders WHERE NOT (parts = (SELECT 0) OR total / parts < 1 OR log_call(id) = 0)

-- The evaluation rules that PostgreSQL's manual defines: CASE, WITH, and outputs after ORDER BY and LIMIT.
DO 'BEGIN DELETE FROM p_calls; END'
SELECT id FROM p_orders WHERE CASE WHEN id = 1 THEN log_call(id) > 0 ELSE false END; SELECT count(*) FROM p_calls
WITH q AS (SELECT id, log_call(id) AS c FROM p_orders) SELECT count(*) FROM q a, q b WHERE a.id = 1; SELECT count(*) FROM p_calls
SELECT log_call(id) FROM p_orders ORDER BY -id LIMIT 1; SELECT count(*) FROM p_calls
SELECT log_call(id) FROM p_orders ORDER BY 1 LIMIT 1; SELECT count(*) FROM p_calls
DO 'BEGIN DELETE FROM p_calls; END'

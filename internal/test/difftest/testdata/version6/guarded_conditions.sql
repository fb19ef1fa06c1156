CREATE TABLE guarded (id int PRIMARY KEY, a int, b text)
CREATE INDEX ON guarded (a)
INSERT INTO guarded VALUES (1, 0, 'x'), (2, 1, '1'), (3, 2, '2'), (4, NULL, NULL)
CREATE FUNCTION get_owner(name text) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN name::int; END $$

-- An alternative that no row reaches gives no error, although its keys are computed first.
SELECT id FROM guarded WHERE id < 9 OR id IN (SELECT 1 / a FROM guarded) ORDER BY 1
SELECT id FROM guarded WHERE id < 9 OR (id, a) IN (SELECT 1 / a, a FROM guarded) ORDER BY 1
SELECT id FROM guarded WHERE id < 9 OR a = (SELECT b::int FROM guarded WHERE id = 1) OR a = 7 ORDER BY id DESC LIMIT 3
SELECT id FROM guarded WHERE 'x' !~ '^\d+$' OR id = get_owner('x') ORDER BY 1
! SELECT id FROM guarded WHERE id < 2 OR id IN (SELECT 1 / a FROM guarded) ORDER BY 1
! SELECT id FROM guarded WHERE (id, a) IN (SELECT 1 / a, a FROM guarded) ORDER BY 1
! SELECT id FROM guarded WHERE id = 1 OR id = get_owner('x') ORDER BY 1

-- A condition that may fail does not move below the conditions that guard it.
SELECT * FROM (SELECT b FROM guarded GROUP BY b HAVING b ~ '^\d') g WHERE b::int > 0 ORDER BY 1
SELECT * FROM (SELECT b, b ~ '^\d' AS is_number FROM guarded UNION ALL SELECT '3', true) g WHERE is_number AND b::int > 0 ORDER BY 1
SELECT * FROM (SELECT b FROM guarded GROUP BY b HAVING b ~ '^\d' UNION ALL SELECT '3') g WHERE b::int > 0 ORDER BY 1
SELECT * FROM (SELECT b, b ~ '^\d' AS is_number FROM guarded GROUP BY b) g WHERE is_number AND b::int > 0 ORDER BY 1
SELECT * FROM (SELECT a, a <> 0 AS is_divisor, rank() OVER (PARTITION BY a, a <> 0) FROM guarded) g WHERE is_divisor AND 10 / a > 0 ORDER BY 1

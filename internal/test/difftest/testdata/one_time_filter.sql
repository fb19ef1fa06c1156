CREATE TABLE fee_accounts (id int PRIMARY KEY, charge_count int); CREATE TABLE fee_runs (is_enabled boolean); CREATE SEQUENCE fee_numbers
INSERT INTO fee_accounts VALUES (1, 0), (2, 0), (3, 0); INSERT INTO fee_runs VALUES (false)
CREATE FUNCTION charge_fee(p int) RETURNS int LANGUAGE sql AS 'UPDATE fee_accounts SET charge_count = charge_count + 1 WHERE id = p RETURNING id'
CREATE FUNCTION has_stable_run(p boolean) RETURNS boolean STABLE LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM fee_runs WHERE is_enabled = p); END'
CREATE FUNCTION has_volatile_run(p boolean) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM fee_runs WHERE is_enabled = p); END'

-- A false condition that reads no row prevents the side effects of the FROM clause.
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts ORDER BY id LIMIT 2) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts ORDER BY id LIMIT 2) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT count(*) FROM (SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) a) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT count(*) FROM (SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) a) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT sum(charge_fee(id)) FROM fee_accounts) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT sum(charge_fee(id)) FROM fee_accounts) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id FROM fee_accounts WHERE charge_fee(id) > 1) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id FROM fee_accounts WHERE charge_fee(id) > 1) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts UNION SELECT 7, charge_fee(1)) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts UNION SELECT 7, charge_fee(1)) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts EXCEPT SELECT 1, 1) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts EXCEPT SELECT 1, 1) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
WITH q AS (SELECT id, charge_fee(id) c FROM fee_accounts) SELECT * FROM q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
WITH q AS (SELECT id, charge_fee(id) c FROM fee_accounts) SELECT * FROM q WHERE has_stable_run(false); SELECT * FROM fee_accounts
WITH w AS (SELECT id, charge_fee(id) c FROM fee_accounts) SELECT * FROM (SELECT * FROM w) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
WITH w AS (SELECT id, charge_fee(id) c FROM fee_accounts) SELECT * FROM (SELECT * FROM w) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM charge_fee(1) WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM charge_fee(1) WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q JOIN generate_series(1, 3) n ON n = id AND EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q JOIN generate_series(1, 3) n ON n = id AND has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q FULL JOIN generate_series(1, 3) n ON n = id WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q FULL JOIN generate_series(1, 3) n ON n = id WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM generate_series(1, 3) n, LATERAL charge_fee(n) WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM generate_series(1, 3) n, LATERAL charge_fee(n) WHERE has_stable_run(false); SELECT * FROM fee_accounts
UPDATE fee_runs SET is_enabled = false FROM (SELECT charge_fee(1)) q WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
UPDATE fee_runs SET is_enabled = false FROM (SELECT charge_fee(1)) q WHERE has_stable_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE false; SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE 1 = 2; SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE NULL; SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE has_stable_run(true); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE has_volatile_run(true); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE has_volatile_run(false); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE random() < 0; SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE 3 IN (SELECT 4); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE c > 1 AND EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE (SELECT charge_fee(1)) = 2; SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE (SELECT 0) > 0 AND 1 / (SELECT 0) = 1; SELECT * FROM fee_accounts
SELECT * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE nextval('fee_numbers') % 3 = 9; SELECT * FROM fee_accounts
SELECT n, (SELECT count(c) FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE n = 2) FROM generate_series(1, 3) n; SELECT * FROM fee_accounts
SELECT n, (SELECT count(*) FROM charge_fee(n) WHERE n = 2) FROM generate_series(1, 3) n; SELECT * FROM fee_accounts
WITH w AS (SELECT id, charge_fee(id) c FROM fee_accounts) SELECT (SELECT count(*) FROM w WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled)), (SELECT count(*) FROM w); SELECT * FROM fee_accounts
DO $$ DECLARE is_due boolean := false; BEGIN PERFORM * FROM (SELECT id, charge_fee(id) c FROM fee_accounts) q WHERE is_due; END $$; SELECT * FROM fee_accounts
SELECT * FROM (VALUES (7, charge_fee(1))) v WHERE EXISTS (SELECT FROM fee_runs WHERE is_enabled); SELECT * FROM fee_accounts

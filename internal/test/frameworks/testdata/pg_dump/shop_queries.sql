-- This must print the same wherever shop.sql has been restored.
SELECT * FROM orders ORDER BY id;
SELECT id, email, role, tags, settings, invited_by, order_count, updated_at FROM users ORDER BY id;
SELECT * FROM billing.invoices;
INSERT INTO users (email) VALUES ('new@example.com') RETURNING id, role, tags, settings, token IS NULL;
INSERT INTO orders (user_id, total) VALUES (3, 5.555) RETURNING *;
SELECT pay_order(4), count_orders('open');
CALL ship_orders(NULL);
SELECT order_count, updated_at FROM users WHERE id = 3;
SELECT * FROM balances ORDER BY email;
DELETE FROM users WHERE id = 2;
SELECT id, invited_by FROM users ORDER BY id;
SELECT * FROM audit ORDER BY old_row::text;
SELECT obj_description('users'::regclass), col_description('orders'::regclass, 4), obj_description('pay_order'::regproc, 'pg_proc');
SELECT tgname, tgenabled, obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1;
SELECT indexname FROM pg_indexes WHERE schemaname IN ('public', 'billing') ORDER BY 1;
SELECT has_table_privilege('clerk', 'users', 'INSERT'), has_table_privilege('clerk', 'users', 'DELETE'), has_table_privilege('clerk', 'audit', 'DELETE');

\set ON_ERROR_STOP off
\set VERBOSITY sqlstate
INSERT INTO users (email) VALUES ('ADA@example.com');
INSERT INTO users (email, role) VALUES ('root@example.com', 'root');
INSERT INTO orders (id, user_id, total) VALUES (9, 1, 0);
INSERT INTO billing.invoices (order_id) VALUES (99);

PREPARE find_total (int) AS SELECT total, $2::text FROM orders WHERE id = $1;
EXECUTE find_total (1, 'text');
EXECUTE find_total ('2', NULL);
EXECUTE find_total (1);
EXECUTE missing;
PREPARE find_total AS SELECT 1;
DEALLOCATE find_total;
LOCK users IN ACCESS SHARE MODE;
BEGIN;
LOCK users, open_orders IN ACCESS SHARE MODE;
LOCK missing IN ACCESS SHARE MODE;
ROLLBACK;
SELECT tableoid::regclass, relname[0], relname[40], relname[64] FROM pg_class WHERE relname = 'users';
SELECT * FROM pg_options_to_table('{a=1=2,b}');

SET search_path = '';
SELECT count(*) FROM users;
SELECT count_orders('open');
SELECT 'open'::order_state;
WITH users AS (SELECT id FROM public.users u FOR UPDATE OF u) SELECT count(*) FROM users, pg_am WHERE amname = 'heap';
RESET search_path;
CREATE FUNCTION count_missing() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) + 1 FROM missing';
SET check_function_bodies = off;
CREATE FUNCTION count_missing() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) + 1 FROM missing';
SELECT count_missing();

-- Uses psql as a script does.
\set ON_ERROR_STOP on
\copy accounts FROM stdin (FORMAT csv, HEADER match, DELIMITER ';')
home;id;name;balance
us;1;;5
\.
\copy (SELECT 'eu', id, 'name ' || id, 10 FROM generate_series(0, 249) id) TO 'accounts.csv' (FORMAT csv, FORCE_QUOTE *)
\copy accounts FROM 'accounts.csv' CSV
\copy (SELECT * FROM accounts WHERE home = 'eu') TO 'accounts.bin' BINARY
BEGIN;
DELETE FROM accounts WHERE home = 'eu';
\copy accounts FROM 'accounts.bin' BINARY
\set ON_ERROR_ROLLBACK on
\set ON_ERROR_STOP off
UPDATE accounts SET balance = -1 WHERE home = 'eu';
\set ON_ERROR_STOP on
COMMIT;
\set FETCH_COUNT 100
SELECT * FROM accounts WHERE home = 'eu' \g accounts.txt
SELECT 1 / (:ROW_COUNT = 250)::integer;

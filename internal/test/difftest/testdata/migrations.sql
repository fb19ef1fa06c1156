-- Each line is one simple query. A line that starts with "!" must fail, and every other must succeed.

-- Tables without a primary key
CREATE TABLE m_log (a int, b text) WITH (fillfactor = 90)
INSERT INTO m_log VALUES (1, 'x'), (1, 'x'), (2, NULL), (NULL, 'n')
UPDATE m_log SET b = 'y' WHERE a = 1 RETURNING *
SELECT *, m_log::text FROM m_log
! INSERT INTO m_log VALUES (1, 'x', 3)
! INSERT INTO m_log VALUES (1, 'x') ON CONFLICT (a) DO NOTHING
! ALTER TABLE m_log ADD PRIMARY KEY (a)
DELETE FROM m_log WHERE a IS NULL
! ALTER TABLE m_log ADD PRIMARY KEY (a)
ALTER TABLE m_log ADD COLUMN c int DEFAULT 7 NOT NULL, ADD COLUMN id serial
SELECT a, b, c, count(DISTINCT id) FROM m_log GROUP BY 1, 2, 3
CREATE INDEX ON m_log (a) WITH (fillfactor = 70)
ALTER TABLE m_log ADD PRIMARY KEY (id)
! ALTER TABLE m_log ADD PRIMARY KEY (a)
INSERT INTO m_log (a) VALUES (9) RETURNING *
! INSERT INTO m_log (id) VALUES (2)
SELECT a, c FROM m_log WHERE a = 1
VACUUM ANALYZE m_log
ANALYZE m_log (a)
! VACUUM m_missing
! CREATE TABLE m_bad (a int) WITH (unknown_parameter = 1)

-- Sequences
CREATE TABLE m_users (id serial PRIMARY KEY, name varchar(5) NOT NULL, code bigint GENERATED ALWAYS AS IDENTITY (START WITH 100 INCREMENT BY 10))
INSERT INTO m_users (name) VALUES ('a'), ('b') RETURNING *
SELECT currval('m_users_id_seq'), lastval(), pg_get_serial_sequence('m_users', 'code')
! INSERT INTO m_users VALUES (DEFAULT, 'c', 5)
! UPDATE m_users SET code = 1
INSERT INTO m_users OVERRIDING SYSTEM VALUE VALUES (50, 'c', 5) RETURNING *
INSERT INTO m_users OVERRIDING USER VALUE VALUES (51, 'd', 5) RETURNING *
SELECT setval(pg_get_serial_sequence('m_users', 'id'), max(id)) FROM m_users
BEGIN; INSERT INTO m_users (name) VALUES ('e'); ROLLBACK
INSERT INTO m_users (name) SELECT 'g' FROM generate_series(1, 700)
SELECT count(*), max(id), max(code) FROM m_users
DELETE FROM m_users WHERE name = 'g'
CREATE SEQUENCE m_down AS smallint INCREMENT -3 START -2
! SELECT currval('m_down')
SELECT nextval('m_down'), nextval('m_down'::regclass)
SELECT setval('m_down', -20, false), nextval('m_down'), nextval('m_down')
! SELECT setval('m_down', 5)
CREATE SEQUENCE m_invoices START 1000; CREATE SEQUENCE m_credits INCREMENT -3 START -100
SELECT setval('m_invoices', 20), nextval('m_invoices'), nextval('m_invoices')
SELECT setval('m_invoices', 500, false), nextval('m_invoices')
SELECT setval('m_invoices', 998), nextval('m_invoices'), nextval('m_invoices'), nextval('m_invoices')
SELECT setval('m_credits', -95), nextval('m_credits'), nextval('m_credits'), nextval('m_credits')
ALTER SEQUENCE m_down RESTART WITH -7
ALTER TABLE m_users ADD COLUMN down int, ALTER down SET DEFAULT nextval('m_down')
ALTER SEQUENCE m_down RENAME TO m_lower
INSERT INTO m_users (id, name) VALUES (60, 'h') RETURNING down
! DROP SEQUENCE m_lower
DROP SEQUENCE m_lower CASCADE
! SELECT nextval('m_lower')
! SELECT nextval('m_users')
! CREATE SEQUENCE m_bad MINVALUE 5 MAXVALUE 4
! CREATE TABLE m_bad (a int DEFAULT nextval('m_missing'))

-- Columns
ALTER TABLE m_users ADD COLUMN score int DEFAULT 2 * 3 CHECK (score < 100), ADD COLUMN note text, DROP COLUMN down
UPDATE m_users SET score = score + 1 WHERE id = 1
UPDATE m_users SET note = 'n' WHERE id = 2
ALTER TABLE m_users ALTER score SET DEFAULT 8, ALTER code DROP IDENTITY, ALTER code DROP NOT NULL
INSERT INTO m_users (id, name) VALUES (61, 'i')
SELECT id, name, score, note FROM m_users
! ALTER TABLE m_users ADD COLUMN required int NOT NULL
! ALTER TABLE m_users ADD COLUMN name int
ALTER TABLE m_users ADD COLUMN IF NOT EXISTS name text DEFAULT 'x', DROP COLUMN IF EXISTS absent
! ALTER TABLE m_users ALTER note SET NOT NULL
! ALTER TABLE m_users ALTER id DROP NOT NULL
ALTER TABLE m_users ALTER score SET NOT NULL, ALTER name TYPE text, ALTER score TYPE bigint
! UPDATE m_users SET score = NULL
ALTER TABLE m_users RENAME score TO "Points"
! UPDATE m_users SET "Points" = 100
ALTER TABLE m_users ADD COLUMN token uuid NOT NULL UNIQUE DEFAULT gen_random_uuid()
SELECT count(DISTINCT token) = count(*) FROM m_users
! ALTER TABLE m_users DROP COLUMN note, ADD COLUMN draw float8 DEFAULT random() CHECK (draw > 1)
ALTER TABLE m_users DROP COLUMN token, DROP COLUMN code
ALTER TABLE m_users RENAME TO m_people
! SELECT * FROM m_users
SELECT * FROM m_people

-- Constraints
CREATE TABLE m_pets (home region, id int, owner int, age int, PRIMARY KEY (home, id))
INSERT INTO m_pets VALUES ('eu', 1, 1, 3), ('br', 1, 2, 4), ('br', 2, 99, 4)
! ALTER TABLE m_pets ADD CHECK (age < 4)
ALTER TABLE m_pets ADD CONSTRAINT tiny CHECK (age < 4) NOT VALID
! UPDATE m_pets SET owner = owner + 1 WHERE home = 'br' AND id = 1
UPDATE m_pets SET owner = owner + 0 WHERE home = 'eu' AND id = 1
ALTER TABLE m_pets DROP CONSTRAINT tiny
! ALTER TABLE m_pets ADD UNIQUE (home, age)
! ALTER TABLE m_pets ADD FOREIGN KEY (owner) REFERENCES m_people
ALTER TABLE m_pets ADD CONSTRAINT owned FOREIGN KEY (owner) REFERENCES m_people ON DELETE CASCADE NOT VALID
! INSERT INTO m_pets VALUES ('eu', 2, 98, 1)
! ALTER TABLE m_pets VALIDATE CONSTRAINT owned
DELETE FROM m_pets WHERE owner = 99
ALTER TABLE m_pets VALIDATE CONSTRAINT owned, ADD CONSTRAINT young CHECK (m_pets.age < 5), ADD CONSTRAINT one_age UNIQUE (home, age)
! INSERT INTO m_pets VALUES ('br', 3, 1, 4)
! INSERT INTO m_pets VALUES ('br', 3, 1, 5)
ALTER TABLE m_pets RENAME CONSTRAINT young TO juvenile
! ALTER TABLE m_pets DROP CONSTRAINT young
ALTER TABLE m_pets DROP CONSTRAINT juvenile, DROP CONSTRAINT one_age
INSERT INTO m_pets VALUES ('br', 3, 1, 4), ('br', 4, 1, 5)
DELETE FROM m_people WHERE id = 2
SELECT * FROM m_pets
! TRUNCATE m_people
TRUNCATE m_people RESTART IDENTITY CASCADE
INSERT INTO m_people (name) VALUES ('first') RETURNING *
! INSERT INTO m_pets VALUES ('eu', 1, 2, 1)
INSERT INTO m_pets VALUES ('eu', 1, 1, 1), ('br', 1, 1, NULL), ('br', 2, 1, NULL)

-- DDL and rows in one transaction
CREATE TABLE IF NOT EXISTS m_versions (version int PRIMARY KEY); INSERT INTO m_versions VALUES (1) RETURNING *
CREATE TABLE IF NOT EXISTS m_versions (version int PRIMARY KEY); INSERT INTO m_versions VALUES (2)
! CREATE TABLE m_new (id int); INSERT INTO m_new VALUES (1); INSERT INTO m_versions VALUES (2)
! CREATE UNIQUE INDEX ON m_pets (home, owner); CREATE TABLE m_new (id int); INSERT INTO m_versions VALUES (3)
! SELECT * FROM m_new
BEGIN
SELECT max(version) FROM m_versions
ALTER TABLE m_pets ADD COLUMN kind text
UPDATE m_pets SET kind = 'cat' || id
ALTER TABLE m_pets ALTER kind SET NOT NULL
CREATE UNIQUE INDEX ON m_pets (home, kind)
CREATE TABLE m_new (id serial, kind text)
INSERT INTO m_new (kind) SELECT DISTINCT kind FROM m_pets ORDER BY 1
ALTER TABLE m_new ADD PRIMARY KEY (id)
CREATE INDEX ON m_log (c)
SAVEPOINT dropping
DROP TABLE m_versions
! SELECT * FROM m_versions
ROLLBACK TO dropping
INSERT INTO m_versions VALUES (3)
COMMIT
SELECT * FROM m_pets WHERE home = 'br' AND kind = 'cat2'; SELECT * FROM m_new WHERE id = 2; SELECT * FROM m_versions; SELECT a FROM m_log WHERE c = 7
! INSERT INTO m_pets VALUES ('br', 7, 1, 1, 'cat1')
BEGIN; TRUNCATE m_new; INSERT INTO m_new VALUES (5, 'dog'); COMMIT
BEGIN; TRUNCATE m_new; DELETE FROM m_versions; ROLLBACK
SELECT * FROM m_new, m_versions

-- Savepoints
! SAVEPOINT outside
BEGIN
SAVEPOINT a
INSERT INTO m_versions VALUES (10)
UPDATE m_pets SET age = age + 5 WHERE home = 'eu' AND id = 1
SAVEPOINT b
SET TimeZone = 'Asia/Tokyo'
! INSERT INTO m_versions VALUES (11), (10)
! SELECT 1
! ROLLBACK TO absent
ROLLBACK TO b
SHOW TimeZone
UPDATE m_pets SET age = age + 7 WHERE home = 'eu' AND id = 1
SAVEPOINT a
INSERT INTO m_versions VALUES (12)
RELEASE a
ROLLBACK TO b
INSERT INTO m_versions VALUES (13)
COMMIT
SELECT * FROM m_versions; SELECT * FROM m_pets
BEGIN; INSERT INTO m_versions VALUES (14); SAVEPOINT a
! SELECT 1 / 0
COMMIT
SELECT * FROM m_versions

-- EXCEPTION
CREATE FUNCTION m_try(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE steps text := ''; name text; BEGIN INSERT INTO m_new VALUES (100 + n, 'kept'); BEGIN steps := 'a'; UPDATE m_pets SET age = age + 1 WHERE home = 'eu' AND id = 1; INSERT INTO m_versions VALUES (n); BEGIN PERFORM 1 / (n - 20); IF n = 21 THEN RAISE 'raised %', n USING ERRCODE = '40001'; END IF; ASSERT n <> 22; EXCEPTION WHEN data_exception THEN steps := steps || SQLERRM; RAISE; END; RETURN steps; EXCEPTION WHEN unique_violation OR SQLSTATE '22012' THEN GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; RETURN steps || SQLSTATE || name; WHEN OTHERS THEN INSERT INTO m_versions VALUES (-n); RETURN SQLERRM; END; END $$
SELECT m_try(n) FROM (VALUES (1), (19), (20), (21)) v(n)
! SELECT m_try(22)
! SELECT m_try(19)
SELECT * FROM m_versions; SELECT * FROM m_pets; SELECT * FROM m_new
! DO $$ BEGIN RAISE; END $$

-- Widening an identity column widens its sequence.
CREATE TABLE m_widened (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)
ALTER TABLE m_widened ALTER id TYPE bigint
SELECT data_type::text, max_value FROM pg_sequences WHERE sequencename = 'm_widened_id_seq'

-- The inverse of this bounded add overflows.
CREATE TABLE m_counters (id int PRIMARY KEY, total bigint); INSERT INTO m_counters VALUES (1, 0)
DO $$ BEGIN UPDATE m_counters SET total = total + (-9223372036854775807 - 1) WHERE id = 1; RAISE 'undo'; EXCEPTION WHEN others THEN NULL; END $$
SELECT * FROM m_counters

-- The literals of a stored expression keep the time zone in which they were written.
SET TIME ZONE 'Asia/Tokyo'
CREATE TABLE m_events (id int PRIMARY KEY, starts_at timestamptz DEFAULT '2020-01-01' CHECK (starts_at <= '2020-01-01'))
SET TIME ZONE 'UTC'
INSERT INTO m_events (id) VALUES (1) RETURNING starts_at
! INSERT INTO m_events VALUES (2, '2019-12-31 23:00')
SET TIME ZONE 'Asia/Tokyo'
ALTER TABLE m_events ADD CHECK (starts_at = '2020-01-01')
SET TIME ZONE 'UTC'

-- Functions of the session
SELECT pg_sleep(0.01), pg_advisory_lock(1), pg_try_advisory_lock(1), pg_try_advisory_lock_shared(1, 2)
SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1, 2)
SELECT pg_advisory_xact_lock(3), pg_advisory_unlock_all(), pg_advisory_unlock_shared(1, 2)
DROP TABLE m_log, m_people CASCADE
! SELECT nextval('m_log_id_seq')

-- The catalogs show a transaction its own indexes and constraints.
CREATE TABLE m_items (id int PRIMARY KEY, a int, b int); INSERT INTO m_items VALUES (1, 1, 1)
BEGIN; CREATE INDEX m_items_a ON m_items (a); ALTER TABLE m_items ADD UNIQUE (b), ALTER a SET NOT NULL
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'm_items'; SELECT 'm_items_a'::regclass::text
SELECT attname, attnotnull FROM pg_attribute WHERE attrelid = 'm_items'::regclass AND attnum > 0
COMMIT
BEGIN; INSERT INTO m_items VALUES (2, 1, 2); ALTER TABLE m_items ADD CHECK (a > 0), ADD FOREIGN KEY (a) REFERENCES m_items
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'm_items'::regclass
COMMIT

-- ALTER TABLE drops first, and adds columns before constraints.
ALTER TABLE m_items ADD CONSTRAINT m_positive CHECK (id > 0), DROP CONSTRAINT IF EXISTS m_positive
! INSERT INTO m_items VALUES (-1, 1)
ALTER TABLE m_items ADD CHECK (c > 1), ALTER b SET DEFAULT 7, ADD c int DEFAULT 2, ALTER b DROP DEFAULT
INSERT INTO m_items VALUES (3, 1) RETURNING *

-- RESTART does nothing in the statement that adds its column, and otherwise precedes the fills.
CREATE TABLE m_parcels (id int PRIMARY KEY)
INSERT INTO m_parcels VALUES (1)
ALTER TABLE m_parcels ADD n int GENERATED BY DEFAULT AS IDENTITY, ALTER n RESTART 100
INSERT INTO m_parcels VALUES (3) RETURNING n; DELETE FROM m_parcels WHERE id = 3
ALTER TABLE m_parcels ALTER n RESTART 200, ADD m int DEFAULT nextval('m_parcels_n_seq')
INSERT INTO m_parcels VALUES (2); SELECT * FROM m_parcels ORDER BY id

-- A constraint is validated although its own transaction drops it.
CREATE TABLE m_owners (id int PRIMARY KEY, spare int, code int UNIQUE); INSERT INTO m_owners VALUES (1, 1, 1)
CREATE TABLE m_debts (id int PRIMARY KEY, amount int, owner int, note text); INSERT INTO m_debts VALUES (1, -1, 1, NULL), (2, -1, 1, 'x')
! ALTER TABLE m_debts ADD CONSTRAINT m_rule CHECK (amount > 0); ALTER TABLE m_debts DROP CONSTRAINT m_rule
! ALTER TABLE m_debts ADD CONSTRAINT m_rule CHECK (amount > 0); ALTER TABLE m_debts DROP CONSTRAINT m_rule, ADD CONSTRAINT m_rule CHECK (amount < 0)
! ALTER TABLE m_debts ADD CONSTRAINT m_rule CHECK (amount > 0); ALTER TABLE m_debts DROP CONSTRAINT m_rule; UPDATE m_debts SET amount = 1
! ALTER TABLE m_debts ADD CHECK (amount > 0); ALTER TABLE m_debts RENAME amount TO total; ALTER TABLE m_debts DROP total
! ALTER TABLE m_debts ADD CHECK (amount > 0); TRUNCATE m_debts
! ALTER TABLE m_debts ADD CHECK (amount > 0); DROP TABLE m_debts
! ALTER TABLE m_debts ALTER note SET NOT NULL; ALTER TABLE m_debts ALTER note DROP NOT NULL
! ALTER TABLE m_debts ADD extra int NOT NULL; ALTER TABLE m_debts DROP extra
! ALTER TABLE m_debts ADD extra int DEFAULT 1 CHECK (extra > 1); ALTER TABLE m_debts DROP extra
! ALTER TABLE m_debts ADD CONSTRAINT m_rule UNIQUE (amount); ALTER TABLE m_debts DROP CONSTRAINT m_rule
! CREATE UNIQUE INDEX m_rule ON m_debts (amount); DROP INDEX m_rule
! ALTER TABLE m_debts ADD CONSTRAINT m_rule FOREIGN KEY (amount) REFERENCES m_debts; ALTER TABLE m_debts DROP CONSTRAINT m_rule
! ALTER TABLE m_debts ADD FOREIGN KEY (amount) REFERENCES m_owners; DROP TABLE m_owners CASCADE
! ALTER TABLE m_debts ADD FOREIGN KEY (amount) REFERENCES m_owners (code); ALTER TABLE m_owners DROP spare, DROP code CASCADE
CREATE TABLE m_keyless (a int); INSERT INTO m_keyless VALUES (1), (1)
ALTER TABLE m_debts ADD CONSTRAINT m_rule CHECK (amount > 0) NOT VALID; ALTER TABLE m_debts DROP CONSTRAINT m_rule
ALTER TABLE m_debts ADD CONSTRAINT m_rule UNIQUE (note); ALTER TABLE m_debts DROP CONSTRAINT m_rule; UPDATE m_debts SET note = 'x'
ALTER TABLE m_debts ADD FOREIGN KEY (owner) REFERENCES m_owners (code); ALTER TABLE m_owners DROP spare, DROP code CASCADE; DELETE FROM m_owners
ALTER TABLE m_debts ADD extra float8 DEFAULT floor(random()) CONSTRAINT m_rule CHECK (extra IS NOT NULL); ALTER TABLE m_debts DROP CONSTRAINT m_rule
BEGIN; ALTER TABLE m_debts ADD CONSTRAINT m_rule CHECK (amount < 0); SAVEPOINT s; ALTER TABLE m_debts DROP CONSTRAINT m_rule
ROLLBACK TO s; ALTER TABLE m_debts DROP CONSTRAINT m_rule; INSERT INTO m_debts VALUES (3, 3)
COMMIT
ALTER TABLE m_debts ALTER amount SET NOT NULL
SELECT * FROM m_debts
ALTER TABLE m_debts ADD UNIQUE (id, amount); TRUNCATE m_debts

-- currval and lastval see a fill where its statement is, whenever it runs.
CREATE TABLE m_seats (id int PRIMARY KEY); CREATE SEQUENCE m_seat_ids START 50; INSERT INTO m_seats VALUES (1), (2), (3)
SELECT nextval('m_seat_ids')
ALTER TABLE m_seats ADD a serial
SELECT lastval(), currval('m_seats_a_seq'), currval('m_seat_ids')
ALTER TABLE m_seats ADD b int DEFAULT nextval('m_seat_ids')
SELECT lastval(), currval('m_seat_ids')
ALTER TABLE m_debts ADD a serial
SELECT lastval()
ALTER TABLE m_seats ADD c serial; SELECT nextval('m_seat_ids')
SELECT lastval(), currval('m_seats_c_seq')
ALTER TABLE m_seats ADD d serial; SELECT lastval()
ALTER TABLE m_seats ADD e serial; INSERT INTO m_owners VALUES (nextval('m_seat_ids')); SELECT lastval()
SELECT lastval(), currval('m_seats_e_seq')
BEGIN; ALTER TABLE m_seats ADD f serial; SELECT nextval('m_seat_ids')
SELECT max(f), lastval() FROM m_seats
COMMIT; SELECT lastval()
ALTER TABLE m_seats ADD g serial; ALTER TABLE m_keyless ADD g serial
SELECT lastval(), currval('m_seats_g_seq')
BEGIN; INSERT INTO m_owners VALUES (nextval('m_seat_ids'))
ALTER TABLE m_seats ADD h serial, ADD i int GENERATED ALWAYS AS IDENTITY (START 20)
COMMIT
SELECT lastval(), currval('m_seats_h_seq')

-- A column that its own transaction drops has drawn its values.
CREATE TABLE m_stubs (id int PRIMARY KEY); CREATE SEQUENCE m_stub_ids; INSERT INTO m_stubs VALUES (1), (2), (3)
ALTER TABLE m_stubs ADD n int DEFAULT nextval('m_stub_ids'); ALTER TABLE m_stubs DROP n
SELECT lastval(), nextval('m_stub_ids')
BEGIN; ALTER TABLE m_stubs ADD n int DEFAULT nextval('m_stub_ids')
ALTER TABLE m_stubs DROP n; SELECT nextval('m_stub_ids')
COMMIT; SELECT nextval('m_stub_ids')

-- So has a column whose rows its own transaction drops.
CREATE TABLE m_drafts (id int PRIMARY KEY); CREATE SEQUENCE m_draft_ids; INSERT INTO m_drafts VALUES (1), (2), (3)
ALTER TABLE m_drafts ADD a int DEFAULT nextval('m_draft_ids'); TRUNCATE m_drafts
SELECT currval('m_draft_ids')
INSERT INTO m_drafts VALUES (1), (2)
ALTER TABLE m_drafts ADD b serial; TRUNCATE m_drafts; INSERT INTO m_drafts VALUES (1) RETURNING *
ALTER TABLE m_drafts ADD c int DEFAULT nextval('m_draft_ids'); DROP TABLE m_drafts
SELECT currval('m_draft_ids')

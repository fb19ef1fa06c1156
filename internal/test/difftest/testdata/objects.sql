-- Referential actions
CREATE TABLE o_parents (home region, id int, code text, PRIMARY KEY (home, id), UNIQUE (home, code))
CREATE TABLE o_children (home region, id int, parent int, code varchar(3) CHECK (code <> 'bad'), PRIMARY KEY (home, id), UNIQUE (home, code), FOREIGN KEY (home, parent) REFERENCES o_parents ON DELETE SET NULL (parent) ON UPDATE CASCADE, FOREIGN KEY (home, code) REFERENCES o_parents (home, code) ON UPDATE CASCADE ON DELETE CASCADE)
CREATE TABLE o_notes (id int PRIMARY KEY, home text, code text, FOREIGN KEY (home, code) REFERENCES o_children (home, code) ON UPDATE SET NULL ON DELETE SET NULL)
INSERT INTO o_parents VALUES ('eu', 1, 'a'), ('eu', 2, 'b'), ('br', 1, 'a'); INSERT INTO o_children VALUES ('eu', 1, 1, 'b'), ('eu', 2, 2, NULL), ('br', 1, 1, 'a'); INSERT INTO o_notes VALUES (1, 'eu', 'b'), (2, 'br', 'a')
UPDATE o_parents SET id = id + 10, code = code || 'x' WHERE home = 'eu'; TABLE o_children; TABLE o_notes
! UPDATE o_parents SET code = 'bad' WHERE home = 'br'
! UPDATE o_parents SET code = 'long' WHERE home = 'br'
DELETE FROM o_parents WHERE id IN (1, 11); TABLE o_children; TABLE o_notes
DELETE FROM o_children WHERE parent IS NULL; ALTER TABLE o_children ALTER parent SET NOT NULL
! DELETE FROM o_parents
ALTER TABLE o_parents DISABLE TRIGGER ALL; ALTER TABLE o_notes DISABLE TRIGGER ALL
DELETE FROM o_parents; INSERT INTO o_notes VALUES (3, 'eu', 'z'); TABLE o_children
ALTER TABLE o_notes ENABLE TRIGGER ALL
! INSERT INTO o_notes VALUES (4, 'eu', 'z')

-- Deferrable foreign keys
CREATE TABLE o_authors (id int PRIMARY KEY); CREATE TABLE o_books (id int PRIMARY KEY, author int CONSTRAINT o_author REFERENCES o_authors DEFERRABLE INITIALLY DEFERRED, editor int REFERENCES o_authors DEFERRABLE)
SELECT conname, pg_get_constraintdef(oid), condeferrable, condeferred, confdelsetcols, confupdtype, confdeltype FROM pg_constraint WHERE contype = 'f' AND conname LIKE 'o\_%'
INSERT INTO o_books VALUES (1, 1); INSERT INTO o_authors VALUES (1)
! INSERT INTO o_books VALUES (2, 2)
! INSERT INTO o_books VALUES (2, 2); UPDATE o_books SET id = 3 WHERE id = 2
! INSERT INTO o_books VALUES (2, 2); SELECT 1
! INSERT INTO o_books VALUES (2, 2); CREATE TABLE o_unused (id int)
! INSERT INTO o_books VALUES (2, 1, 2); INSERT INTO o_authors VALUES (2)
! DELETE FROM o_authors
DELETE FROM o_authors; INSERT INTO o_authors VALUES (1)
SET CONSTRAINTS ALL DEFERRED; INSERT INTO o_books VALUES (2, 1, 2); INSERT INTO o_authors VALUES (2)
DO $$ BEGIN INSERT INTO o_books VALUES (9, 9); RAISE division_by_zero; EXCEPTION WHEN others THEN NULL; END $$
BEGIN; SAVEPOINT s; INSERT INTO o_books VALUES (3, 3)
! SET CONSTRAINTS o_author IMMEDIATE
ROLLBACK TO s; INSERT INTO o_books VALUES (4, 4); DELETE FROM o_books WHERE id = 4
COMMIT
BEGIN; INSERT INTO o_books VALUES (3, 3)
! COMMIT
BEGIN; INSERT INTO o_books VALUES (3, 3)
! TRUNCATE o_books
ROLLBACK
! SELECT 1; SET CONSTRAINTS missing DEFERRED
! SELECT 1; SET CONSTRAINTS o_books_pkey DEFERRED
ALTER TABLE o_books ALTER CONSTRAINT o_author NOT DEFERRABLE
! INSERT INTO o_books VALUES (3, 3); INSERT INTO o_authors VALUES (3)
TABLE o_books
? CREATE TABLE o_unused (id int UNIQUE DEFERRABLE)

-- Partial and expression indexes
CREATE TABLE o_users (id int PRIMARY KEY, email text, state text, is_deleted bool DEFAULT false, amount int DEFAULT 0)
INSERT INTO o_users VALUES (1, 'A', 'open', false), (2, 'a', '7', true), (3, 'b', '8', false)
! CREATE UNIQUE INDEX ON o_users (lower(email))
! CREATE INDEX ON o_users ((state::int))
CREATE UNIQUE INDEX ON o_users (lower(email)) WHERE NOT is_deleted; CREATE UNIQUE INDEX o_open ON o_users (amount) WHERE state = 'open'::text
CREATE INDEX ON o_users (email text_pattern_ops DESC, (id + 1) NULLS FIRST, amount DESC NULLS LAST); CREATE INDEX o_number ON o_users ((state::int)) WHERE state ~ '^\d+$'
SELECT pg_get_indexdef(indexrelid), indkey, indoption, pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid) FROM pg_index WHERE indrelid = 'o_users'::regclass AND indexrelid <> 'o_number'::regclass
! UPDATE o_users SET is_deleted = false
! UPDATE o_users SET state = 'open' WHERE id = 3
UPDATE o_users SET is_deleted = true WHERE id = 1; UPDATE o_users SET is_deleted = false WHERE id = 2
SELECT id FROM o_users WHERE lower(email) = 'a' AND NOT is_deleted; SELECT id FROM o_users WHERE lower(email) = 'a'; SELECT id FROM o_users WHERE amount = 0; SELECT id FROM o_users WHERE email = 'b' AND 3 < id + 1
INSERT INTO o_users (id, email) VALUES (4, 'B'), (5, 'c') ON CONFLICT (lower(email)) WHERE NOT is_deleted DO UPDATE SET state = 'seen' RETURNING *
INSERT INTO o_users (id, state) VALUES (6, 'open') ON CONFLICT (amount) WHERE state = 'open' AND id > 0 DO UPDATE SET amount = 5 RETURNING *
INSERT INTO o_users (id, email) VALUES (7, 'C') ON CONFLICT DO NOTHING
! INSERT INTO o_users (id, state) VALUES (6, 'open') ON CONFLICT (amount) WHERE state = 'other' DO NOTHING
! INSERT INTO o_users (id) VALUES (6) ON CONFLICT (amount) DO NOTHING
! CREATE TABLE o_unused (amount int REFERENCES o_users (amount))
! CREATE INDEX ON o_users (id) WHERE random() > 0.5
! CREATE INDEX ON o_users ((state::timestamptz))
! CREATE INDEX ON o_users (id) WHERE amount
! CREATE INDEX ON o_users (id text_pattern_ops)
ALTER TABLE o_users RENAME email TO address
! INSERT INTO o_users (id, address) VALUES (8, 'C')
ALTER TABLE o_users DROP is_deleted; INSERT INTO o_users (id, address) VALUES (8, 'C')
! UPDATE o_users SET state = 'open', amount = amount + 5 WHERE id = 8

-- Changes of type
CREATE TABLE o_prices (home region, id int, amount int CHECK (amount < 100), label varchar(10), PRIMARY KEY (home, id), UNIQUE (home, amount))
INSERT INTO o_prices VALUES ('eu', 1, 10, '1'), ('eu', 2, 11, '22222'), ('br', 1, NULL, NULL); ALTER TABLE o_prices ADD added int NOT NULL DEFAULT 7
! ALTER TABLE o_prices ALTER added TYPE text, ALTER label TYPE varchar(3)
! ALTER TABLE o_prices ALTER label TYPE int
! ALTER TABLE o_prices ALTER added TYPE bool USING added > 0
! ALTER TABLE o_prices ALTER amount TYPE int USING amount / 10
! ALTER TABLE o_prices ALTER amount TYPE bigint USING amount * 10
! ALTER TABLE o_prices ALTER added TYPE int USING amount
TABLE o_prices
ALTER TABLE o_prices ALTER amount TYPE numeric(6, 2), ALTER label TYPE int USING label::int + amount / 2
SELECT * FROM o_prices WHERE home = 'eu' AND amount = 11
ALTER TABLE o_prices ALTER amount TYPE numeric(8, 2); ALTER TABLE o_prices ALTER added TYPE text; ALTER TABLE o_prices RENAME added TO extra; ALTER TABLE o_prices ALTER extra DROP DEFAULT, ALTER extra TYPE jsonb USING to_jsonb(concat(extra, label)); ALTER TABLE o_prices DROP label
BEGIN; ALTER TABLE o_prices ALTER amount TYPE float8 USING amount / 4
ALTER TABLE o_prices ALTER amount TYPE numeric(3, 1); COMMIT
TABLE o_prices
CREATE TABLE global.o_rates (id int PRIMARY KEY, rate text UNIQUE)
INSERT INTO global.o_rates VALUES (1, '1.5')
ALTER TABLE global.o_rates ALTER rate TYPE real USING rate::real
SELECT * FROM global.o_rates WHERE rate = 1.5::real
? ALTER TABLE o_prices ALTER id TYPE text

-- Views
CREATE VIEW o_all AS SELECT * FROM o_users; CREATE VIEW o_counts (label) AS SELECT state, count(*) FROM o_all WHERE state <> '7' GROUP BY 1
ALTER TABLE o_users ADD later int
TABLE o_all; SELECT c.label, c.count, o_all.id FROM public.o_counts c JOIN o_all ON state = label
ALTER TABLE o_users DROP later
CREATE OR REPLACE VIEW o_all AS SELECT *, 1 AS one FROM o_users WHERE id > 1
TABLE o_counts; SELECT table_name::text, column_name::text, data_type::text FROM information_schema.columns WHERE table_name = 'o_counts'
! CREATE OR REPLACE VIEW o_all AS SELECT 1 AS id
! CREATE VIEW o_users AS SELECT 1
! CREATE VIEW o_unused AS SELECT 1 AS a, 2 AS a
! ALTER TABLE o_users DROP state
! ALTER TABLE o_users ALTER amount TYPE bigint
! DROP VIEW o_all
! DROP TABLE o_all
? UPDATE o_all SET amount = 1
? ALTER TABLE o_users RENAME id TO number
ALTER TABLE o_users RENAME state TO status; TABLE o_all
ALTER VIEW o_counts RENAME TO o_totals; TABLE o_totals

-- Comments and schemas
COMMENT ON TABLE o_users IS 'table'; COMMENT ON COLUMN public.o_users.amount IS 'column'; COMMENT ON INDEX o_open IS 'index'; COMMENT ON VIEW o_all IS 'view'; COMMENT ON CONSTRAINT o_author ON o_books IS 'key'
SELECT relname, obj_description(oid, 'pg_class'), obj_description(oid, 'pg_type'), col_description(oid, 5) FROM pg_class WHERE relname IN ('o_users', 'o_open', 'o_all')
COMMENT ON TABLE o_users IS NULL; SELECT description, objsubid, classoid FROM pg_description WHERE description IN ('table', 'column', 'index', 'view', 'key')
! COMMENT ON COLUMN o_users.missing IS 'x'
DROP TABLE o_users CASCADE; SELECT viewname FROM pg_views WHERE schemaname = 'public' AND viewname LIKE 'o\_%'
CREATE SCHEMA o_tools; CREATE SCHEMA IF NOT EXISTS public; CREATE TABLE o_tools.o_books (id serial PRIMARY KEY); INSERT INTO o_tools.o_books DEFAULT VALUES RETURNING id, 'o_tools.o_books'::regclass::text
! CREATE SCHEMA o_tools
! DROP SCHEMA o_tools
DROP TABLE o_tools.o_books; DROP SCHEMA o_tools
! CREATE TABLE o_tools.o_books (id int)


-- Views with effects, and in routines
CREATE SEQUENCE o_draws; CREATE TABLE o_marks (id int PRIMARY KEY, due timestamptz, label text); CREATE VIEW o_mark_count AS SELECT count(*) FROM o_marks
CREATE FUNCTION o_count_stable() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE o_mark_count); END'
CREATE FUNCTION o_count_volatile() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE o_mark_count); END'
INSERT INTO o_marks SELECT i, NULL, concat(o_count_stable(), o_count_volatile(), (TABLE o_mark_count)) FROM generate_series(1, 3) i RETURNING *
CREATE VIEW o_next AS SELECT id, nextval('o_draws') FROM o_marks; CREATE VIEW o_ids AS SELECT id FROM o_marks
SELECT id FROM o_next WHERE id > 1; SELECT currval('o_draws')
INSERT INTO o_marks SELECT id + 3 FROM o_ids RETURNING id; DELETE FROM o_marks USING o_ids WHERE o_marks.id = o_ids.id + 4 RETURNING o_ids.id
CREATE FUNCTION o_add_mark() RETURNS int LANGUAGE sql AS 'INSERT INTO o_marks SELECT max(id) + 1 FROM o_marks RETURNING id'; CREATE VIEW o_added AS SELECT o_add_mark()
TABLE o_added; TABLE o_mark_count
CREATE VIEW o_renamed AS SELECT set_config('application_name', 'view', false)
CREATE TABLE o_new (); SELECT * FROM o_renamed LEFT JOIN o_new ON true; SHOW application_name; RESET application_name
WITH o_marks AS (SELECT 0 AS id), o_next AS (SELECT 9) SELECT min(id), (TABLE o_next), (SELECT to_jsonb(c) FROM o_mark_count c) FROM o_ids
CREATE OR REPLACE VIEW o_mark_count AS SELECT -count(*) AS count FROM o_marks; SELECT o_count_stable()
TRUNCATE o_marks; TABLE o_mark_count
! DROP FUNCTION o_add_mark
! DROP SEQUENCE o_draws

-- Combinations
CREATE TYPE o_level AS ENUM ('low', 'high'); CREATE TABLE o_nodes (id int PRIMARY KEY, level o_level DEFAULT 'low', parent int REFERENCES o_nodes ON UPDATE CASCADE ON DELETE SET NULL, twin int REFERENCES o_nodes DEFERRABLE INITIALLY DEFERRED)
CREATE UNIQUE INDEX ON o_nodes (level, coalesce(parent, 0)) WHERE level > 'low'; CREATE INDEX ON o_nodes (level)
ALTER TYPE o_level ADD VALUE 'medium' BEFORE 'high'
INSERT INTO o_nodes VALUES (1, 'high', NULL), (2, 'high', 1), (3, 'medium', 3), (4, 'high', 3), (5, 'low', 1), (6, 'low', 1)
! INSERT INTO o_nodes VALUES (7, 'medium', 3)
! DELETE FROM o_nodes WHERE id = 3
UPDATE o_nodes SET id = id + 10; SELECT array_agg(concat(id, level, parent) ORDER BY level, id) FROM o_nodes WHERE level >= 'medium'
CREATE PROCEDURE o_link() LANGUAGE plpgsql AS 'BEGIN UPDATE o_nodes SET twin = 98 WHERE id = 11; BEGIN UPDATE o_nodes SET twin = NULL; RAISE division_by_zero; EXCEPTION WHEN OTHERS THEN NULL; END; END'
! CALL o_link()
BEGIN; UPDATE o_nodes SET twin = 99 WHERE id = 15; SAVEPOINT s; INSERT INTO o_nodes VALUES (99); SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s; UPDATE o_nodes SET id = 25 WHERE id = 15
! COMMIT
BEGIN; UPDATE o_nodes SET twin = 99 WHERE id = 15; CREATE TABLE o_unused ()
! COMMIT
ALTER TYPE o_level RENAME TO o_rank; INSERT INTO o_nodes VALUES (30); TABLE o_nodes
CREATE TABLE o_keyless (id int, code text); CREATE UNIQUE INDEX ON o_keyless (lower(code)); CREATE VIEW o_codes AS TABLE o_keyless; INSERT INTO o_keyless VALUES (1, 'a')
ALTER TABLE o_keyless ADD PRIMARY KEY (id); TABLE o_codes
! INSERT INTO o_keyless VALUES (2, 'A')

? ALTER SEQUENCE o_draws RENAME TO o_other_draws


-- Bounded adds, and keys between homes
CREATE TABLE o_wallets (home region, id int, balance int, bonus int, PRIMARY KEY (home, id)); CREATE UNIQUE INDEX ON o_wallets (home) WHERE balance > 5; CREATE INDEX ON o_wallets ((bonus * 2))
INSERT INTO o_wallets VALUES ('eu', 1, 9, 1), ('eu', 2, 5, 2), ('world', 3, 9, 3)
! UPDATE o_wallets SET balance = balance + 1 WHERE home = 'eu' AND id = 2
UPDATE o_wallets SET bonus = bonus + 5 WHERE home = 'eu' AND id = 2
SELECT id FROM o_wallets WHERE bonus * 2 = 14
CREATE TABLE o_cards (home region, id int, wallet_home region, wallet int, spare int, PRIMARY KEY (home, id), FOREIGN KEY (wallet_home, wallet) REFERENCES o_wallets INITIALLY DEFERRED, FOREIGN KEY (wallet_home, spare) REFERENCES o_wallets ON UPDATE CASCADE ON DELETE SET NULL (spare))
INSERT INTO o_cards VALUES ('eu', 1, 'world', 4, 3); INSERT INTO o_wallets VALUES ('world', 4)
! UPDATE o_cards SET wallet = wallet + 1 WHERE home = 'eu' AND id = 1
! DELETE FROM o_wallets WHERE home = 'world' AND id = 4
UPDATE o_wallets SET id = 5 WHERE home = 'world' AND id = 3; TABLE o_cards
DELETE FROM o_wallets WHERE home = 'world' AND id = 5
TABLE o_cards

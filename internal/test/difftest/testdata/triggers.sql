-- Order and variables. Each trigger appends to t_log, whose key shows the order.
CREATE TABLE t_log (id int PRIMARY KEY, entry text)
CREATE TABLE t_items (id int PRIMARY KEY, name text NOT NULL, amount int DEFAULT 0 CHECK (amount < 1000), version int DEFAULT 0 CHECK (version < 50))
CREATE FUNCTION t_record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t_log SELECT count(*), concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_RELNAME, TG_RELID::regclass, TG_NARGS, TG_ARGV[0], TG_ARGV[1], TG_ARGV IS NULL, to_jsonb(OLD), to_jsonb(NEW), OLD IS NULL, pg_trigger_depth(), (SELECT count(*) FROM t_items)) FROM t_log; RETURN COALESCE(NEW, OLD); END $$
CREATE TRIGGER b_before BEFORE INSERT OR UPDATE OR DELETE ON t_items FOR EACH ROW EXECUTE FUNCTION t_record('it''s', 7); CREATE TRIGGER a_after AFTER INSERT OR DELETE OR UPDATE ON t_items FOR EACH ROW EXECUTE PROCEDURE t_record()
INSERT INTO t_items VALUES (1, 'a'), (2, 'b') RETURNING *
UPDATE t_items SET amount = amount + 1 WHERE id = 1
DELETE FROM t_items WHERE id = 2 RETURNING name
INSERT INTO t_items VALUES (1, 'x'), (3, 'c') ON CONFLICT (id) DO UPDATE SET name = excluded.name RETURNING *
INSERT INTO t_items VALUES (1, 'y') ON CONFLICT DO NOTHING
INSERT INTO t_items SELECT id + 10, name FROM t_items ORDER BY id
! INSERT INTO t_items VALUES (4, 'd'), (1, 'duplicate')
TABLE t_log; DELETE FROM t_log; SELECT pg_trigger_depth()

-- A BEFORE trigger changes or skips the row, and the constraints apply to its result.
CREATE FUNCTION t_normalize() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.name = 'skip' THEN RETURN NULL; ELSIF NEW.name = 'keep' THEN RETURN OLD; ELSIF NEW.name = 'null' THEN NEW.name := NULL; RETURN NEW; END IF; NEW.name := upper(coalesce(NEW.name, 'none')); NEW.version = coalesce(OLD.version, 0) + NEW.amount; RETURN NEW; END $$
CREATE TRIGGER a_normalize BEFORE INSERT OR UPDATE ON t_items FOR EACH ROW EXECUTE FUNCTION t_normalize(); CREATE UNIQUE INDEX ON t_items (version, id)
INSERT INTO t_items VALUES (5, NULL), (6, 'skip'), (7, 'keep'), (8, 'e') RETURNING *
! INSERT INTO t_items VALUES (9, 'null')
UPDATE t_items SET amount = amount + 2 WHERE id = 5
SELECT id FROM t_items WHERE version = 2
! UPDATE t_items SET amount = 60 WHERE id = 5
UPDATE t_items SET name = 'skip' WHERE id = 5 RETURNING *
UPDATE t_items SET name = 'keep', amount = 9 WHERE id = 5 RETURNING *
! UPDATE t_items SET name = 'null' WHERE id = 5
INSERT INTO t_items VALUES (5, 'f', 3) ON CONFLICT (id) DO UPDATE SET name = excluded.name || excluded.version RETURNING *
UPDATE t_items SET id = 50 WHERE id = 5 RETURNING *
TABLE t_items; TABLE t_log; DELETE FROM t_log

-- WHEN, UPDATE OF, ENABLE and DISABLE
DROP TRIGGER b_before ON t_items; DROP TRIGGER IF EXISTS b_before ON t_items; DROP TRIGGER IF EXISTS b_before ON t_missing; ALTER TABLE t_items DISABLE TRIGGER a_normalize
CREATE OR REPLACE TRIGGER a_after AFTER UPDATE OF amount, name ON t_items FOR EACH ROW WHEN (OLD.amount IS DISTINCT FROM NEW.amount OR NEW.name = 'z') EXECUTE FUNCTION t_record()
CREATE TRIGGER c_changed AFTER UPDATE ON t_items FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION t_record(word)
UPDATE t_items SET amount = amount; UPDATE t_items SET name = 'z' WHERE id = 1; UPDATE t_items SET version = 3 WHERE id = 1; UPDATE t_items SET amount = amount + 1 WHERE id = 3
ALTER TABLE t_items RENAME amount TO "Total"; ALTER TRIGGER a_after ON t_items RENAME TO d_after; COMMENT ON TRIGGER d_after ON t_items IS 'audit'
UPDATE t_items SET "Total" = 7 WHERE id = 3
SELECT tgname, tgtype, tgenabled, tgnargs, tgargs, tgattr, tgfoid::regproc, tgisinternal, obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgrelid = 't_items'::regclass
SELECT pg_get_triggerdef(oid), pg_get_triggerdef(oid, true), pg_get_function_result(tgfoid) FROM pg_trigger WHERE tgname = 'a_normalize'
SELECT format_type(prorettype, NULL) FROM pg_proc WHERE proname = 't_record'
ALTER TABLE t_items DISABLE TRIGGER USER
UPDATE t_items SET "Total" = 8 WHERE id = 3
ALTER TABLE t_items ENABLE TRIGGER ALL
! UPDATE t_items SET "Total" = 9 WHERE id = 3
! ALTER TABLE t_items DROP "Total"
! ALTER TABLE t_items ALTER "Total" TYPE bigint
! DROP FUNCTION t_normalize
DROP FUNCTION t_normalize CASCADE; ALTER TABLE t_items DROP "Total" CASCADE
UPDATE t_items SET name = 'w' WHERE id = 3; SELECT tgname FROM pg_trigger WHERE tgrelid = 't_items'::regclass
TABLE t_log; DELETE FROM t_log

-- Referential actions fire the triggers of the rows that they change.
CREATE TABLE t_parents (home region, id int, child_count int DEFAULT 0, PRIMARY KEY (home, id))
CREATE TABLE t_children (home region, parent int, id int, PRIMARY KEY (home, id), FOREIGN KEY (home, parent) REFERENCES t_parents ON DELETE CASCADE ON UPDATE CASCADE)
CREATE TABLE t_notes (home region, id int, child int, PRIMARY KEY (home, id), FOREIGN KEY (home, child) REFERENCES t_children ON DELETE SET NULL (child))
CREATE FUNCTION t_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF TG_OP = 'INSERT' THEN UPDATE t_parents SET child_count = child_count + 1 WHERE home = NEW.home AND id = NEW.parent; ELSE UPDATE t_parents SET child_count = child_count - 1 WHERE home = OLD.home AND id = OLD.parent; END IF; RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END; END $$
CREATE TRIGGER counter AFTER INSERT OR DELETE ON t_children FOR EACH ROW EXECUTE FUNCTION t_count()
INSERT INTO t_parents VALUES ('eu', 1), ('br', 1); INSERT INTO t_children VALUES ('eu', 1, 1), ('eu', 1, 2), ('br', 1, 1), ('br', 1, 2); INSERT INTO t_notes VALUES ('eu', 1, 1); TABLE t_parents
! INSERT INTO t_children VALUES ('eu', 9, 9)
DELETE FROM t_children WHERE home = 'br' AND id = 2; TABLE t_parents
CREATE TRIGGER audit AFTER UPDATE OR DELETE ON t_children FOR EACH ROW EXECUTE FUNCTION t_record(); CREATE TRIGGER audit BEFORE UPDATE OF child ON t_notes FOR EACH ROW EXECUTE FUNCTION t_record(); CREATE TRIGGER audit AFTER DELETE ON t_parents FOR EACH ROW EXECUTE FUNCTION t_record()
UPDATE t_parents SET id = 2 WHERE home = 'br'
DELETE FROM t_parents WHERE home = 'eu'; TABLE t_children; TABLE t_notes
TABLE t_log; DELETE FROM t_log

-- Soft deletion, recursion, errors and rows that a trigger has modified
CREATE TABLE t_nodes (id int PRIMARY KEY, is_deleted bool DEFAULT false); CREATE TABLE t_keyless (id int, is_deleted bool)
CREATE FUNCTION t_soften() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE t_nodes SET is_deleted = true WHERE id = OLD.id; IF OLD.id = 3 THEN RETURN OLD; END IF; RETURN NEW; END $$
CREATE FUNCTION t_extend() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t_nodes VALUES (NEW.id + 1); RETURN NULL; END $$
CREATE TRIGGER soften BEFORE DELETE ON t_nodes FOR EACH ROW EXECUTE FUNCTION t_soften(); CREATE TRIGGER extend AFTER INSERT ON t_nodes FOR EACH ROW WHEN (pg_trigger_depth() < 3) EXECUTE FUNCTION t_extend()
INSERT INTO t_nodes VALUES (1); DELETE FROM t_nodes WHERE id < 3 RETURNING id; TABLE t_nodes
! DELETE FROM t_nodes WHERE id = 3
CREATE FUNCTION t_check() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE other t_log; copy t_keyless%ROWTYPE; BEGIN CASE NEW.id WHEN 1 THEN RAISE EXCEPTION 'raised for %', NEW; WHEN 2 THEN NULL; WHEN 3 THEN NEW.missing := 1; WHEN 4 THEN other.id := 1; RETURN other; WHEN 5 THEN copy.id := 55; RETURN copy; ELSE SELECT 66, true INTO NEW; RETURN NEW; END CASE; END $$
CREATE TRIGGER checker BEFORE INSERT OR UPDATE ON t_keyless FOR EACH ROW EXECUTE FUNCTION t_check()
! INSERT INTO t_keyless VALUES (1)
! INSERT INTO t_keyless VALUES (2)
! INSERT INTO t_keyless VALUES (3)
! INSERT INTO t_keyless VALUES (4)
INSERT INTO t_keyless VALUES (5), (6) RETURNING *; UPDATE t_keyless SET id = 5 RETURNING *
DO $$ BEGIN INSERT INTO t_nodes VALUES (20); INSERT INTO t_keyless VALUES (1); EXCEPTION WHEN raise_exception THEN INSERT INTO t_nodes VALUES (30); END $$; TABLE t_nodes
BEGIN; INSERT INTO t_nodes VALUES (40); SAVEPOINT s; DELETE FROM t_nodes WHERE id = 40; TABLE t_nodes
ROLLBACK TO s; COMMIT; TABLE t_nodes
CREATE OR REPLACE FUNCTION t_check() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.is_deleted := NEW.id > 1; RETURN NEW; END $$
INSERT INTO t_keyless VALUES (1) RETURNING *
TRUNCATE t_keyless; ALTER TABLE t_keyless ADD PRIMARY KEY (id), ADD note text
INSERT INTO t_keyless VALUES (2) RETURNING *

-- Invalid and unsupported definitions
! SELECT t_check()
! CREATE TRIGGER checker BEFORE INSERT ON t_keyless FOR EACH ROW EXECUTE FUNCTION t_check()
! CREATE TRIGGER x BEFORE INSERT ON t_missing FOR EACH ROW EXECUTE FUNCTION t_check()
! CREATE TRIGGER x BEFORE INSERT ON t_nodes FOR EACH ROW EXECUTE FUNCTION t_missing()
! CREATE FUNCTION t_plain() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE TRIGGER x BEFORE INSERT ON t_nodes FOR EACH ROW EXECUTE FUNCTION t_plain()
! CREATE TRIGGER x BEFORE UPDATE OF missing ON t_nodes FOR EACH ROW EXECUTE FUNCTION t_check()
! CREATE TRIGGER x BEFORE UPDATE OF id, id ON t_nodes FOR EACH ROW EXECUTE FUNCTION t_check()
! CREATE TRIGGER x BEFORE INSERT ON t_nodes FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION t_check()
! CREATE TRIGGER x BEFORE DELETE ON t_nodes FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION t_check()
! CREATE TRIGGER x BEFORE INSERT ON t_nodes FOR EACH ROW WHEN (NEW.id) EXECUTE FUNCTION t_check()
! CREATE TRIGGER x BEFORE INSERT ON t_nodes FOR EACH ROW WHEN (NEW.missing) EXECUTE FUNCTION t_check()
! CREATE TRIGGER x BEFORE INSERT ON t_nodes FOR EACH ROW WHEN ((SELECT true)) EXECUTE FUNCTION t_check()
! CREATE FUNCTION t_invalid(n int) RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
! CREATE FUNCTION t_invalid() RETURNS trigger LANGUAGE sql AS 'SELECT NULL'
! CREATE OR REPLACE FUNCTION t_check() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'
! DROP TRIGGER x ON t_nodes
! ALTER TABLE t_nodes DISABLE TRIGGER x
! ALTER TRIGGER soften ON t_nodes RENAME TO extend
? CREATE TRIGGER x AFTER INSERT ON t_nodes EXECUTE FUNCTION t_check()
? CREATE CONSTRAINT TRIGGER x AFTER INSERT ON t_nodes FOR EACH ROW EXECUTE FUNCTION t_check()
? CREATE TRIGGER x AFTER INSERT ON t_nodes REFERENCING NEW TABLE AS added FOR EACH ROW EXECUTE FUNCTION t_check()
? ALTER TABLE t_nodes ENABLE REPLICA TRIGGER soften

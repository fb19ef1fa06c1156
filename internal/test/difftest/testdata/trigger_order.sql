-- A row whose primary key changes before its check still needs its parent.
CREATE TABLE o_lists (id int PRIMARY KEY); CREATE TABLE o_items (position int PRIMARY KEY, list_id int REFERENCES o_lists); INSERT INTO o_lists VALUES (1)
CREATE FUNCTION o_shift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE o_items SET position = position + 100 WHERE position = NEW.position; RETURN NEW; END $$
CREATE TRIGGER shift BEFORE INSERT ON o_items FOR EACH ROW EXECUTE FUNCTION o_shift()
! INSERT INTO o_items VALUES (1, 9), (1, 1)
INSERT INTO o_items VALUES (1, 1), (1, 1)
CREATE FUNCTION o_remove() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM o_items WHERE list_id = 9; RETURN NEW; END $$
CREATE TRIGGER remove BEFORE INSERT ON o_items FOR EACH ROW EXECUTE FUNCTION o_remove()
INSERT INTO o_items VALUES (2, 9), (3, 1)
TABLE o_items
CREATE TABLE ord_nodes (id int PRIMARY KEY, list_id int CONSTRAINT o_list REFERENCES o_lists DEFERRABLE INITIALLY DEFERRED)
! INSERT INTO ord_nodes VALUES (1, 9); ALTER TABLE ord_nodes ALTER CONSTRAINT o_list NOT DEFERRABLE; UPDATE ord_nodes SET id = 2
TABLE ord_nodes

-- A BEFORE trigger never gets an outdated OLD.
CREATE TABLE ord_wallets (id int PRIMARY KEY, balance int); INSERT INTO ord_wallets VALUES (1, 10), (2, 20)
CREATE FUNCTION o_close() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE ord_wallets SET balance = balance + OLD.balance WHERE id = 2 AND OLD.id = 1; RETURN NULL; END $$
CREATE TRIGGER close BEFORE DELETE OR UPDATE OF id ON ord_wallets FOR EACH ROW EXECUTE FUNCTION o_close()
! DELETE FROM ord_wallets
! UPDATE ord_wallets SET id = -id
DELETE FROM ord_wallets WHERE id = 1
TABLE ord_wallets

-- The WHEN clause of an AFTER trigger is evaluated with its row.
CREATE TABLE o_log (id int PRIMARY KEY, entry text)
CREATE TABLE o_orders (id int PRIMARY KEY); CREATE TABLE o_lines (id int PRIMARY KEY, order_id int REFERENCES o_orders ON DELETE CASCADE)
CREATE FUNCTION o_record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO o_log SELECT count(*), concat_ws(' ', TG_NAME, OLD.id, NEW.id, (SELECT count(*) FROM o_lines)) FROM o_log; RETURN NEW; END $$
CREATE FUNCTION o_count_orders() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM o_orders); END $$
CREATE TRIGGER early AFTER INSERT ON o_orders FOR EACH ROW WHEN (o_count_orders() < 3) EXECUTE FUNCTION o_record()
CREATE TRIGGER direct AFTER DELETE ON o_lines FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION o_record()
INSERT INTO o_orders SELECT generate_series(1, 4); INSERT INTO o_lines VALUES (1, 1), (2, 1), (3, 2), (4, 2), (5, 3)
DELETE FROM o_orders WHERE id = 1
DELETE FROM o_lines WHERE id = 5
TABLE o_log; DELETE FROM o_log

-- AFTER triggers and foreign keys follow the order of their names.
CREATE TRIGGER "Archive" AFTER DELETE ON o_orders FOR EACH ROW EXECUTE FUNCTION o_record(); CREATE TRIGGER "Summary" AFTER DELETE ON o_orders FOR EACH ROW EXECUTE FUNCTION o_record()
DELETE FROM o_orders WHERE id = 2
CREATE FUNCTION o_create_order() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO o_orders VALUES (NEW.order_id); RETURN NULL; END $$
CREATE TRIGGER "Create" AFTER INSERT ON o_lines FOR EACH ROW EXECUTE FUNCTION o_create_order()
INSERT INTO o_lines VALUES (6, 60)
ALTER TRIGGER "Create" ON o_lines RENAME TO late
! INSERT INTO o_lines VALUES (7, 70)
TABLE o_log; DELETE FROM o_log

-- A STABLE function does not see the writes of its statement.
CREATE TABLE o_seats (id int PRIMARY KEY, earlier bigint, is_first boolean DEFAULT false)
CREATE FUNCTION o_count_seats() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM o_seats); END $$
CREATE FUNCTION ord_number() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN NEW.earlier := (SELECT count(*) FROM o_seats); RETURN NEW; END $$
CREATE FUNCTION o_mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.is_first := true; RETURN NEW; END $$
CREATE FUNCTION o_refuse() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN IF EXISTS (SELECT FROM o_seats WHERE id = NEW.id) THEN RAISE 'visible'; END IF; RETURN NULL; END $$
CREATE TRIGGER mark BEFORE INSERT ON o_seats FOR EACH ROW WHEN (o_count_seats() = 0) EXECUTE FUNCTION o_mark()
INSERT INTO o_seats VALUES (1), (2), (3) RETURNING *
CREATE TRIGGER number BEFORE INSERT ON o_seats FOR EACH ROW EXECUTE FUNCTION ord_number(); DROP TRIGGER mark ON o_seats
INSERT INTO o_seats VALUES (4), (5) RETURNING *
CREATE TRIGGER refuse AFTER INSERT ON o_seats FOR EACH ROW EXECUTE FUNCTION o_refuse(); DROP TRIGGER number ON o_seats
INSERT INTO o_seats VALUES (6), (7)

-- A foreign key that follows DISABLE TRIGGER ALL is enabled.
CREATE TABLE o_cities (id int PRIMARY KEY); CREATE TABLE o_zones (id int PRIMARY KEY, city_id int, earlier_id int REFERENCES o_cities); INSERT INTO o_cities VALUES (1)
ALTER TABLE o_zones DISABLE TRIGGER ALL; ALTER TABLE o_cities DISABLE TRIGGER ALL; ALTER TABLE o_zones ADD FOREIGN KEY (city_id) REFERENCES o_cities
! INSERT INTO o_zones VALUES (1, 9, NULL)
INSERT INTO o_zones VALUES (1, 1, 9)
! DELETE FROM o_cities
ALTER TABLE o_zones DISABLE TRIGGER ALL
INSERT INTO o_zones VALUES (2, 9, NULL)
! DELETE FROM o_cities
ALTER TABLE o_cities DISABLE TRIGGER ALL
DELETE FROM o_cities

-- A row outside a partial index is no conflict in it.
CREATE TABLE ord_codes (id int PRIMARY KEY, is_active boolean, label text); INSERT INTO ord_codes VALUES (1, false, 'old'), (2, true, 'old')
CREATE UNIQUE INDEX ON ord_codes (id, label) WHERE is_active
! INSERT INTO ord_codes VALUES (1, true, 'old') ON CONFLICT (id, label) WHERE is_active DO UPDATE SET label = 'new'
INSERT INTO ord_codes VALUES (2, true, 'old') ON CONFLICT (id, label) WHERE is_active DO UPDATE SET label = 'new'
TABLE ord_codes

-- A row whose primary key changes before its check still needs its parent.
CREATE TABLE ord_lists (id int PRIMARY KEY); CREATE TABLE ord_items (position int PRIMARY KEY, list_id int REFERENCES ord_lists); INSERT INTO ord_lists VALUES (1)
CREATE FUNCTION ord_shift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE ord_items SET position = position + 100 WHERE position = NEW.position; RETURN NEW; END $$
CREATE TRIGGER shift BEFORE INSERT ON ord_items FOR EACH ROW EXECUTE FUNCTION ord_shift()
! INSERT INTO ord_items VALUES (1, 9), (1, 1)
INSERT INTO ord_items VALUES (1, 1), (1, 1)
CREATE FUNCTION ord_remove() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM ord_items WHERE list_id = 9; RETURN NEW; END $$
CREATE TRIGGER remove BEFORE INSERT ON ord_items FOR EACH ROW EXECUTE FUNCTION ord_remove()
INSERT INTO ord_items VALUES (2, 9), (3, 1)
TABLE ord_items
CREATE TABLE ord_nodes (id int PRIMARY KEY, list_id int CONSTRAINT ord_list REFERENCES ord_lists DEFERRABLE INITIALLY DEFERRED)
! INSERT INTO ord_nodes VALUES (1, 9); ALTER TABLE ord_nodes ALTER CONSTRAINT ord_list NOT DEFERRABLE; UPDATE ord_nodes SET id = 2
TABLE ord_nodes

-- A BEFORE trigger never gets an outdated OLD.
CREATE TABLE ord_wallets (id int PRIMARY KEY, balance int); INSERT INTO ord_wallets VALUES (1, 10), (2, 20)
CREATE FUNCTION ord_close() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE ord_wallets SET balance = balance + OLD.balance WHERE id = 2 AND OLD.id = 1; RETURN NULL; END $$
CREATE TRIGGER close BEFORE DELETE OR UPDATE OF id ON ord_wallets FOR EACH ROW EXECUTE FUNCTION ord_close()
! DELETE FROM ord_wallets
! UPDATE ord_wallets SET id = -id
DELETE FROM ord_wallets WHERE id = 1
TABLE ord_wallets

-- The WHEN clause of an AFTER trigger is evaluated with its row.
CREATE TABLE ord_log (id int PRIMARY KEY, entry text)
CREATE TABLE ord_orders (id int PRIMARY KEY); CREATE TABLE ord_lines (id int PRIMARY KEY, order_id int REFERENCES ord_orders ON DELETE CASCADE)
CREATE FUNCTION ord_record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ord_log SELECT count(*), concat_ws(' ', TG_NAME, OLD.id, NEW.id, (SELECT count(*) FROM ord_lines)) FROM ord_log; RETURN NEW; END $$
CREATE FUNCTION ord_count_orders() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM ord_orders); END $$
CREATE TRIGGER early AFTER INSERT ON ord_orders FOR EACH ROW WHEN (ord_count_orders() < 3) EXECUTE FUNCTION ord_record()
CREATE TRIGGER direct AFTER DELETE ON ord_lines FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION ord_record()
INSERT INTO ord_orders SELECT generate_series(1, 4); INSERT INTO ord_lines VALUES (1, 1), (2, 1), (3, 2), (4, 2), (5, 3)
DELETE FROM ord_orders WHERE id = 1
DELETE FROM ord_lines WHERE id = 5
TABLE ord_log; DELETE FROM ord_log

-- AFTER triggers and foreign keys follow the order of their names.
CREATE TRIGGER "Archive" AFTER DELETE ON ord_orders FOR EACH ROW EXECUTE FUNCTION ord_record(); CREATE TRIGGER "Summary" AFTER DELETE ON ord_orders FOR EACH ROW EXECUTE FUNCTION ord_record()
DELETE FROM ord_orders WHERE id = 2
CREATE FUNCTION ord_create_order() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ord_orders VALUES (NEW.order_id); RETURN NULL; END $$
CREATE TRIGGER "Create" AFTER INSERT ON ord_lines FOR EACH ROW EXECUTE FUNCTION ord_create_order()
INSERT INTO ord_lines VALUES (6, 60)
ALTER TRIGGER "Create" ON ord_lines RENAME TO late
! INSERT INTO ord_lines VALUES (7, 70)
TABLE ord_log; DELETE FROM ord_log

-- A STABLE function does not see the writes of its statement.
CREATE TABLE ord_seats (id int PRIMARY KEY, earlier bigint, is_first boolean DEFAULT false)
CREATE FUNCTION ord_count_seats() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM ord_seats); END $$
CREATE FUNCTION ord_number() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN NEW.earlier := (SELECT count(*) FROM ord_seats); RETURN NEW; END $$
CREATE FUNCTION ord_mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.is_first := true; RETURN NEW; END $$
CREATE FUNCTION ord_refuse() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN IF EXISTS (SELECT FROM ord_seats WHERE id = NEW.id) THEN RAISE 'visible'; END IF; RETURN NULL; END $$
CREATE TRIGGER mark BEFORE INSERT ON ord_seats FOR EACH ROW WHEN (ord_count_seats() = 0) EXECUTE FUNCTION ord_mark()
INSERT INTO ord_seats VALUES (1), (2), (3) RETURNING *
CREATE TRIGGER number BEFORE INSERT ON ord_seats FOR EACH ROW EXECUTE FUNCTION ord_number(); DROP TRIGGER mark ON ord_seats
INSERT INTO ord_seats VALUES (4), (5) RETURNING *
CREATE TRIGGER refuse AFTER INSERT ON ord_seats FOR EACH ROW EXECUTE FUNCTION ord_refuse(); DROP TRIGGER number ON ord_seats
INSERT INTO ord_seats VALUES (6), (7)

-- A foreign key that follows DISABLE TRIGGER ALL is enabled.
CREATE TABLE ord_cities (id int PRIMARY KEY); CREATE TABLE ord_zones (id int PRIMARY KEY, city_id int, earlier_id int REFERENCES ord_cities); INSERT INTO ord_cities VALUES (1)
ALTER TABLE ord_zones DISABLE TRIGGER ALL; ALTER TABLE ord_cities DISABLE TRIGGER ALL; ALTER TABLE ord_zones ADD FOREIGN KEY (city_id) REFERENCES ord_cities
! INSERT INTO ord_zones VALUES (1, 9, NULL)
INSERT INTO ord_zones VALUES (1, 1, 9)
! DELETE FROM ord_cities
ALTER TABLE ord_zones DISABLE TRIGGER ALL
INSERT INTO ord_zones VALUES (2, 9, NULL)
! DELETE FROM ord_cities
ALTER TABLE ord_cities DISABLE TRIGGER ALL
DELETE FROM ord_cities

-- A row outside a partial index is no conflict in it.
CREATE TABLE ord_codes (id int PRIMARY KEY, is_active boolean, label text); INSERT INTO ord_codes VALUES (1, false, 'old'), (2, true, 'old')
CREATE UNIQUE INDEX ON ord_codes (id, label) WHERE is_active
! INSERT INTO ord_codes VALUES (1, true, 'old') ON CONFLICT (id, label) WHERE is_active DO UPDATE SET label = 'new'
INSERT INTO ord_codes VALUES (2, true, 'old') ON CONFLICT (id, label) WHERE is_active DO UPDATE SET label = 'new'
TABLE ord_codes

-- A foreign key action is a statement of its own for STABLE BEFORE triggers and WHEN clauses, but its AFTER triggers belong to the outer one.
CREATE TABLE ord_carts (id int PRIMARY KEY); CREATE TABLE ord_cart_items (id int PRIMARY KEY, cart_id int REFERENCES ord_carts ON DELETE CASCADE ON UPDATE CASCADE, seen bigint); CREATE TABLE ord_cart_notes (id int PRIMARY KEY)
CREATE FUNCTION ord_count_old() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN NEW.seen := (SELECT count(*) FROM ord_cart_items WHERE cart_id = OLD.cart_id) * 10 + (SELECT count(*) FROM ord_carts WHERE id = NEW.cart_id); RETURN NEW; END $$
CREATE FUNCTION ord_require_old() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN IF NOT EXISTS (SELECT FROM ord_cart_items WHERE id = OLD.id) THEN RAISE 'gone'; END IF; RETURN NULL; END $$
CREATE TRIGGER count_old BEFORE UPDATE ON ord_cart_items FOR EACH ROW EXECUTE FUNCTION ord_count_old(); CREATE TRIGGER require_old AFTER DELETE ON ord_cart_items FOR EACH ROW EXECUTE FUNCTION ord_require_old()
INSERT INTO ord_carts VALUES (1), (2); INSERT INTO ord_cart_items VALUES (1, 1), (2, 1), (3, 1), (4, 2)
UPDATE ord_carts SET id = id + 10
SELECT * FROM ord_cart_items ORDER BY id
DELETE FROM ord_carts
-- A STABLE AFTER trigger does not see the writes of another trigger of its statement.
CREATE FUNCTION ord_write_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ord_cart_notes VALUES (NEW.id); RETURN NULL; END $$
CREATE FUNCTION ord_refuse_note() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN IF EXISTS (SELECT FROM ord_cart_notes) THEN RAISE 'visible'; END IF; RETURN NULL; END $$
CREATE TRIGGER a AFTER INSERT ON ord_carts FOR EACH ROW EXECUTE FUNCTION ord_write_note(); CREATE TRIGGER b AFTER INSERT ON ord_carts FOR EACH ROW EXECUTE FUNCTION ord_refuse_note()
INSERT INTO ord_carts VALUES (1), (2)

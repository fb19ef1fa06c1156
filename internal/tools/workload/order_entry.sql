-- An order-entry schema of TPC-C's shape, for the workloads tpcc and tpcc-interactive. It is no TPC-C implementation:
-- rows are narrower, tables are smaller, and no order is rolled back. Money is in cents, and rates in basis points.

CREATE TABLE global.items (id integer PRIMARY KEY, name text NOT NULL, price bigint NOT NULL);

CREATE TABLE warehouses (
    home region, id integer,
    name text NOT NULL, tax integer NOT NULL, paid bigint NOT NULL,
    PRIMARY KEY (home, id)
);

CREATE TABLE districts (
    home region, warehouse_id integer, id integer,
    name text NOT NULL, tax integer NOT NULL, paid bigint NOT NULL, next_order_id integer NOT NULL,
    PRIMARY KEY (home, warehouse_id, id)
);

CREATE TABLE customers (
    home region, warehouse_id integer, district_id integer, id integer,
    first_name text NOT NULL, last_name text NOT NULL, address text NOT NULL, discount integer NOT NULL,
    balance bigint NOT NULL, paid bigint NOT NULL, payment_count integer NOT NULL, delivery_count integer NOT NULL,
    PRIMARY KEY (home, warehouse_id, district_id, id)
);
CREATE INDEX customers_by_name ON customers (home, warehouse_id, district_id, last_name, first_name);

CREATE TABLE payments (
    home region, warehouse_id integer, id bigint,
    district_id integer NOT NULL, customer_id integer NOT NULL, paid_at timestamptz NOT NULL, amount bigint NOT NULL, note text NOT NULL,
    PRIMARY KEY (home, warehouse_id, id)
);

CREATE TABLE orders (
    home region, warehouse_id integer, district_id integer, id integer,
    customer_id integer NOT NULL, entered_at timestamptz NOT NULL, line_count integer NOT NULL, carrier_id integer,
    PRIMARY KEY (home, warehouse_id, district_id, id)
);
CREATE INDEX orders_by_customer ON orders (home, warehouse_id, district_id, customer_id, id);

CREATE TABLE new_orders (
    home region, warehouse_id integer, district_id integer, order_id integer,
    PRIMARY KEY (home, warehouse_id, district_id, order_id)
);

CREATE TABLE order_lines (
    home region, warehouse_id integer, district_id integer, order_id integer, number integer,
    item_id integer NOT NULL, quantity integer NOT NULL, amount bigint NOT NULL, note text NOT NULL, delivered_at timestamptz,
    PRIMARY KEY (home, warehouse_id, district_id, order_id, number)
);

CREATE TABLE stock (
    home region, warehouse_id integer, item_id integer,
    quantity integer NOT NULL, sold bigint NOT NULL, order_count integer NOT NULL, note text NOT NULL,
    PRIMARY KEY (home, warehouse_id, item_id)
);

-- The first item comes from the warehouse p_supply_warehouse of p_supply_home. Returns the order's ID.
CREATE FUNCTION enter_order(p_home region, p_warehouse integer, p_district integer, p_customer integer,
                            p_supply_home region, p_supply_warehouse integer, p_items integer[], p_quantities integer[])
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    v_warehouse_tax integer;
    v_district_tax  integer;
    v_discount      integer;
    v_order         integer;
    v_price         bigint;
    v_note          text;
BEGIN
    SELECT tax INTO STRICT v_warehouse_tax FROM warehouses WHERE home = p_home AND id = p_warehouse;
    UPDATE districts SET next_order_id = next_order_id + 1 WHERE home = p_home AND warehouse_id = p_warehouse AND id = p_district
        RETURNING next_order_id - 1, tax INTO STRICT v_order, v_district_tax;
    SELECT discount INTO STRICT v_discount FROM customers
        WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = p_district AND id = p_customer;
    INSERT INTO orders VALUES (p_home, p_warehouse, p_district, v_order, p_customer, now(), cardinality(p_items), NULL);
    INSERT INTO new_orders VALUES (p_home, p_warehouse, p_district, v_order);
    FOR i IN 1 .. cardinality(p_items) LOOP
        SELECT price INTO STRICT v_price FROM global.items WHERE id = p_items[i];
        UPDATE stock SET quantity = quantity - p_quantities[i] + CASE WHEN quantity < p_quantities[i] + 10 THEN 91 ELSE 0 END,
                         sold = sold + p_quantities[i], order_count = order_count + 1
            WHERE home = p_supply_home AND warehouse_id = p_supply_warehouse AND item_id = p_items[i] RETURNING note INTO STRICT v_note;
        INSERT INTO order_lines VALUES (p_home, p_warehouse, p_district, v_order, i, p_items[i], p_quantities[i],
            v_price * p_quantities[i] * (10000 + v_warehouse_tax + v_district_tax - v_discount) / 10000, v_note, NULL);
        p_supply_home := p_home;
        p_supply_warehouse := p_warehouse;
    END LOOP;
    RETURN v_order;
END $$;

-- Returns p_customer if it is not 0, and otherwise the middle one of the customers with p_last_name.
CREATE FUNCTION find_customer(p_home region, p_warehouse integer, p_district integer, p_customer integer, p_last_name text)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    v_ids integer[];
BEGIN
    IF p_customer <> 0 THEN
        RETURN p_customer;
    END IF;
    v_ids := ARRAY(SELECT id FROM customers
        WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = p_district AND last_name = p_last_name ORDER BY first_name);
    RETURN v_ids[(cardinality(v_ids) + 1) / 2];
END $$;

-- Returns the customer's ID.
CREATE FUNCTION record_payment(p_home region, p_warehouse integer, p_district integer, p_customer integer, p_last_name text,
                               p_customer_home region, p_customer_warehouse integer, p_payment bigint, p_amount bigint)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    v_warehouse_name text;
    v_district_name  text;
BEGIN
    UPDATE warehouses SET paid = paid + p_amount WHERE home = p_home AND id = p_warehouse RETURNING name INTO STRICT v_warehouse_name;
    UPDATE districts SET paid = paid + p_amount WHERE home = p_home AND warehouse_id = p_warehouse AND id = p_district
        RETURNING name INTO STRICT v_district_name;
    p_customer := find_customer(p_customer_home, p_customer_warehouse, p_district, p_customer, p_last_name);
    UPDATE customers SET balance = balance - p_amount, paid = paid + p_amount, payment_count = payment_count + 1
        WHERE home = p_customer_home AND warehouse_id = p_customer_warehouse AND district_id = p_district AND id = p_customer;
    INSERT INTO payments VALUES (p_home, p_warehouse, p_payment, p_district, p_customer, now(), p_amount, v_warehouse_name || v_district_name);
    RETURN p_customer;
END $$;

-- Delivers the oldest new order of each district, and returns their number.
CREATE FUNCTION deliver_orders(p_home region, p_warehouse integer, p_carrier integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    v_order    integer;
    v_customer integer;
    v_amount   bigint;
    v_count    integer := 0;
BEGIN
    FOR v_district IN 1 .. 10 LOOP
        SELECT order_id INTO v_order FROM new_orders
            WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = v_district ORDER BY order_id LIMIT 1 FOR UPDATE;
        CONTINUE WHEN NOT FOUND;
        DELETE FROM new_orders WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = v_district AND order_id = v_order;
        UPDATE orders SET carrier_id = p_carrier
            WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = v_district AND id = v_order RETURNING customer_id INTO STRICT v_customer;
        UPDATE order_lines SET delivered_at = now()
            WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = v_district AND order_id = v_order;
        SELECT sum(amount) INTO v_amount FROM order_lines
            WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = v_district AND order_id = v_order;
        UPDATE customers SET balance = balance + v_amount, delivery_count = delivery_count + 1
            WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = v_district AND id = v_customer;
        v_count := v_count + 1;
    END LOOP;
    RETURN v_count;
END $$;

-- Returns a row for each line of the customer's newest order.
CREATE FUNCTION read_order_status(p_home region, p_warehouse integer, p_district integer, p_customer integer, p_last_name text)
RETURNS TABLE (o_line_count integer, o_item integer, o_amount bigint) LANGUAGE plpgsql AS $$
DECLARE
    v_order      integer;
    v_line_count integer;
BEGIN
    p_customer := find_customer(p_home, p_warehouse, p_district, p_customer, p_last_name);
    SELECT id, line_count INTO v_order, v_line_count FROM orders
        WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = p_district AND customer_id = p_customer ORDER BY id DESC LIMIT 1;
    RETURN QUERY SELECT v_line_count, item_id, amount FROM order_lines
        WHERE home = p_home AND warehouse_id = p_warehouse AND district_id = p_district AND order_id = v_order;
END $$;

-- Counts the items of the district's last 20 orders whose stock is below p_threshold.
CREATE FUNCTION count_low_stock(p_home region, p_warehouse integer, p_district integer, p_threshold integer)
RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
    v_next_order integer;
BEGIN
    SELECT next_order_id INTO STRICT v_next_order FROM districts WHERE home = p_home AND warehouse_id = p_warehouse AND id = p_district;
    RETURN (SELECT count(DISTINCT s.item_id) FROM order_lines l JOIN stock s ON s.home = l.home AND s.warehouse_id = l.warehouse_id AND s.item_id = l.item_id
        WHERE l.home = p_home AND l.warehouse_id = p_warehouse AND l.district_id = p_district
          AND l.order_id >= v_next_order - 20 AND l.order_id < v_next_order AND s.quantity < p_threshold);
END $$;

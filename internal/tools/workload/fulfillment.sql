-- The schema of the workload fulfillment. A depot numbers its orders, gives each the oldest free units of its product,
-- and ships them in order.

CREATE TABLE depots (home region, id bigint, order_count bigint NOT NULL, PRIMARY KEY (home, id));

CREATE TABLE products (home region, id bigint, depot_id bigint NOT NULL, received_count bigint NOT NULL, PRIMARY KEY (home, id));

-- The order_number of a free unit is 0. A shipped unit is deleted.
CREATE TABLE units (
    home region, product_id bigint, serial_number bigint, order_number bigint NOT NULL,
    PRIMARY KEY (home, product_id, serial_number)
);
CREATE INDEX units_by_order ON units (home, product_id, order_number, serial_number);

CREATE TABLE buyers (home region, id bigint, unit_count bigint NOT NULL, PRIMARY KEY (home, id));

CREATE TABLE depot_orders (
    home region, depot_id bigint, number bigint,
    buyer_home region NOT NULL, buyer_id bigint NOT NULL, product_id bigint NOT NULL, quantity bigint NOT NULL, state text NOT NULL,
    PRIMARY KEY (home, depot_id, number)
);
CREATE INDEX depot_orders_by_state ON depot_orders (home, depot_id, state, number);

-- Returns the number of the order, or 0 if the product has too few free units.
CREATE FUNCTION order_units(p_home region, p_product bigint, p_buyer_home region, p_buyer bigint, p_quantity bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_serials bigint[];
    v_depot   bigint;
    v_number  bigint;
BEGIN
    SELECT depot_id INTO STRICT v_depot FROM products WHERE home = p_home AND id = p_product FOR UPDATE;
    v_serials := ARRAY(SELECT serial_number FROM units
        WHERE home = p_home AND product_id = p_product AND order_number = 0 ORDER BY serial_number LIMIT p_quantity);
    IF cardinality(v_serials) < p_quantity THEN
        RETURN 0;
    END IF;
    UPDATE depots SET order_count = order_count + 1 WHERE home = p_home AND id = v_depot RETURNING order_count INTO STRICT v_number;
    UPDATE units SET order_number = v_number WHERE home = p_home AND product_id = p_product AND serial_number = ANY (v_serials);
    INSERT INTO depot_orders VALUES (p_home, v_depot, v_number, p_buyer_home, p_buyer, p_product, p_quantity, 'open');
    UPDATE buyers SET unit_count = unit_count + p_quantity WHERE home = p_buyer_home AND id = p_buyer;
    RETURN v_number;
END $$;

-- Ships the oldest open order of the depot. Returns its number, or 0.
CREATE FUNCTION ship_order(p_home region, p_depot bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_number  bigint;
    v_product bigint;
BEGIN
    SELECT number, product_id INTO v_number, v_product FROM depot_orders
        WHERE home = p_home AND depot_id = p_depot AND state = 'open' ORDER BY number LIMIT 1 FOR UPDATE;
    IF NOT FOUND THEN
        RETURN 0;
    END IF;
    UPDATE depot_orders SET state = 'shipped' WHERE home = p_home AND depot_id = p_depot AND number = v_number;
    DELETE FROM units WHERE home = p_home AND product_id = v_product AND order_number = v_number;
    RETURN v_number;
END $$;

-- Returns the highest serial number.
CREATE FUNCTION receive_units(p_home region, p_product bigint, p_quantity bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_last bigint;
BEGIN
    UPDATE products SET received_count = received_count + p_quantity WHERE home = p_home AND id = p_product RETURNING received_count INTO STRICT v_last;
    INSERT INTO units SELECT p_home, p_product, n, 0 FROM generate_series(v_last - p_quantity + 1, v_last) n;
    RETURN v_last;
END $$;

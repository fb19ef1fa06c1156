-- Routines that cover the PL/pgSQL subset. routines_test.go calls them with random arguments.

CREATE TABLE stock (
    home     region,
    id       bigint,
    quantity integer NOT NULL CHECK (quantity >= 0),
    label    varchar(8),
    PRIMARY KEY (home, id)
);

CREATE TABLE stock_moves (
    home     region,
    stock_id bigint,
    id       integer,
    delta    integer NOT NULL,
    PRIMARY KEY (home, stock_id, id),
    FOREIGN KEY (home, stock_id) REFERENCES stock (home, id)
);

CREATE FUNCTION classify_number(n integer) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF n < 0 THEN
        RETURN 'negative';
    ELSIF n = 0 THEN
        RETURN 'zero';
    ELSIF n % 2 = 0 THEN
        RETURN 'even';
    ELSIF n IS NOT NULL THEN
        RETURN 'odd ' || n;
    ELSE
        RETURN NULL;
    END IF;
END $$;

-- Raises case_not_found above 7.
CREATE FUNCTION name_number(n integer) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    result text;
BEGIN
    CASE n
        WHEN 0 THEN result := 'none';
        WHEN 1, 2, 3 THEN result := 'few';
        ELSE
            CASE
                WHEN n < 0 THEN result := 'debt';
                WHEN n <= 7 THEN result := 'some';
            END CASE;
    END CASE;
    RETURN result;
END $$;

CREATE FUNCTION convert_values(n numeric, t text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    factor  CONSTANT integer := 400;
    rounded smallint := n * factor;
    money   numeric(4,1) DEFAULT n;
    label   stock.label%TYPE := 'outer';
    filled  text NOT NULL := '';
BEGIN
    filled := t;
    DECLARE
        label text := label || '+inner';
    BEGIN
        filled := filled || label;
    END;
    label := label || t;
    RETURN concat(rounded, '/', money, '/', label, '/', filled);
END $$;

CREATE FUNCTION run_loops(n integer) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    trace text := '';
    count integer := 0;
BEGIN
    <<outer_loop>>
    FOR i IN 1..n LOOP
        CONTINUE WHEN i = 2;
        FOR j IN REVERSE 6..i BY 2 LOOP
            CONTINUE outer_loop WHEN j = 4 AND i = 3;
            EXIT outer_loop WHEN i > 4;
            trace := trace || i || j || ' ';
        END LOOP;
    END LOOP;
    trace := trace || FOUND;
    WHILE count < n LOOP
        count := count + 3;
    END LOOP;
    LOOP
        count := count / 2;
        EXIT WHEN count < 4;
    END LOOP;
    RETURN trace || count;
END $$;

CREATE FUNCTION compute_factorial(n integer) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    IF n IS NULL OR n <= 1 THEN
        RETURN 1;
    END IF;
    RETURN n * compute_factorial(n - 1);
END $$;

CREATE FUNCTION divide_integers(a integer, b integer, OUT quotient integer, OUT remainder integer) LANGUAGE plpgsql AS $$
BEGIN
    IF a = 0 THEN
        RETURN;
    END IF;
    quotient := a / b;
    remainder := a % b;
END $$;

CREATE FUNCTION scale_number(INOUT n numeric, factor integer) STRICT LANGUAGE plpgsql AS $$
BEGIN
    n := n * factor;
END $$;

CREATE FUNCTION omit_return(n integer) RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
    IF n > 2 THEN
        RETURN n / 2.0;
    END IF;
END $$;

CREATE FUNCTION raise_messages(n integer, t text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE NOTICE 'raised % and %, 100%%', n, t;
    RAISE DEBUG 'raised below the client level';
    IF n = 1 THEN
        RAISE EXCEPTION 'raised %', t;
    ELSIF n = 2 THEN
        RAISE 'raised with options' USING ERRCODE = '22012', DETAIL = 'n is ' || n, HINT = 'a hint';
    ELSIF n = 3 THEN
        RAISE unique_violation USING MESSAGE = 'raised by name';
    ELSIF n = 4 THEN
        RAISE SQLSTATE 'U0001';
    END IF;
    RAISE WARNING 'raised at the end';
    ASSERT n <> 5, 'raised by ASSERT';
END $$;

CREATE FUNCTION find_stock(p_home region, p_minimum integer) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    v_id       bigint := -1;
    v_quantity text;
    v_row      record;
    v_result   text;
BEGIN
    SELECT id, quantity INTO v_id, v_quantity FROM stock WHERE home = p_home AND quantity >= p_minimum ORDER BY id;
    v_result := concat(FOUND, v_id, ':', v_quantity);
    SELECT * INTO v_row FROM stock WHERE home = p_home AND id = v_id + 1;
    PERFORM 1 FROM stock_moves WHERE home = p_home AND stock_id = v_row.id;
    RETURN concat(v_result, ' ', v_row.label, ' ', FOUND);
END $$;

CREATE FUNCTION find_only_stock(p_home region, p_minimum integer) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_row stock%ROWTYPE;
BEGIN
    SELECT * INTO STRICT v_row FROM stock WHERE home = p_home AND quantity >= p_minimum * 10;
    RETURN v_row.id;
END $$;

CREATE FUNCTION list_stock(p_home region, p_limit integer) RETURNS TABLE (stock_id bigint, description text) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY SELECT id, classify_number(quantity) FROM stock WHERE home = p_home ORDER BY quantity DESC, id LIMIT p_limit;
    IF NOT FOUND THEN
        stock_id := 0;
        description := 'empty';
        RETURN NEXT;
    END IF;
END $$;

CREATE FUNCTION list_running_totals(p_home region) RETURNS SETOF bigint LANGUAGE plpgsql AS $$
DECLARE
    v_row   record;
    v_total bigint := 0;
BEGIN
    FOR v_row IN SELECT id, quantity FROM stock WHERE home = p_home ORDER BY id LOOP
        v_total := v_total + v_row.quantity;
        RETURN NEXT v_total;
    END LOOP;
END $$;

-- The key of the inserted row comes from a read.
CREATE FUNCTION move_stock(p_home region, p_id bigint, p_delta integer) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    v_quantity integer;
BEGIN
    UPDATE stock SET quantity = quantity + p_delta WHERE home = p_home AND id = p_id RETURNING quantity INTO v_quantity;
    IF NOT FOUND THEN
        INSERT INTO stock VALUES (p_home, p_id, p_delta, 'new') RETURNING quantity INTO v_quantity;
    END IF;
    INSERT INTO stock_moves
        SELECT p_home, p_id, COALESCE(max(id), 0) + 1, p_delta FROM stock_moves WHERE home = p_home AND stock_id = p_id;
    RETURN v_quantity;
END $$;

-- A failure of the second move or of the final check must undo the first move.
CREATE PROCEDURE ship_stock(p_from region, p_to region, p_id bigint, p_count integer, INOUT p_remaining integer)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM move_stock(p_to, p_id, p_count);
    p_remaining := move_stock(p_from, p_id, -p_count);
    IF p_remaining % 7 = 3 THEN
        RAISE EXCEPTION 'raised after writing %', p_remaining;
    END IF;
END $$;

CREATE PROCEDURE compact_moves(p_home region, OUT p_deleted bigint) LANGUAGE plpgsql AS $$
DECLARE
    v_id    bigint;
    v_sum   integer;
    v_count bigint;
BEGIN
    p_deleted := 0;
    FOR v_id, v_sum IN SELECT stock_id, sum(delta) FROM stock_moves WHERE home = p_home GROUP BY stock_id HAVING count(*) > 1 ORDER BY 1 LOOP
        DELETE FROM stock_moves WHERE home = p_home AND stock_id = v_id;
        GET DIAGNOSTICS v_count = ROW_COUNT;
        p_deleted := p_deleted + v_count;
        INSERT INTO stock_moves VALUES (p_home, v_id, 1, v_sum);
    END LOOP;
END $$;

CREATE FUNCTION ship_and_compact(p_from region, p_to region, p_id bigint) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    v_remaining integer;
    v_deleted   bigint;
    v_parts     record;
BEGIN
    CALL ship_stock(p_from, p_to, p_id, 1, v_remaining);
    CALL compact_moves(p_to, v_deleted);
    SELECT * INTO v_parts FROM divide_integers(v_remaining, 3);
    RETURN concat(v_remaining, ' ', v_deleted, ' ', v_parts.quotient, ' ', v_parts.remainder);
END $$;

-- Assigning several returned rows is an error, which undoes the update.
CREATE FUNCTION relabel_stock(p_home region, p_minimum integer, p_label text) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_id bigint;
BEGIN
    UPDATE stock SET label = p_label WHERE home = p_home AND quantity >= p_minimum * 10 RETURNING id INTO v_id;
    RETURN v_id;
END $$;

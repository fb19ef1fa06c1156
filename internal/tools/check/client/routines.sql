-- Reads a list if p_element is 0, and otherwise appends to it.
CREATE OR REPLACE FUNCTION run_step(p_home region, p_id bigint, p_element bigint) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    v_version bigint := {version};
    v_elements text;
BEGIN
    IF p_element = 0 THEN
        SELECT elements INTO v_elements FROM lists WHERE home = p_home AND group_id = p_id / 4 AND id = p_id;
    ELSE
        INSERT INTO lists VALUES (p_home, p_id / 4, p_id, p_element::text)
        ON CONFLICT (home, group_id, id) DO UPDATE SET elements = lists.elements || ' ' || excluded.elements;
    END IF;
    RETURN coalesce(v_elements, '');
END $$;

-- The key of the last step depends on what the first read, so the gateway has to guess it.
CREATE OR REPLACE FUNCTION run_steps(
    p_home1 region, p_id1 bigint, p_element1 bigint, p_home2 region, p_id2 bigint, p_element2 bigint,
    p_home3 region, p_id3 bigint, p_element3 bigint, OUT list1 text, OUT list2 text, OUT list3 text
) LANGUAGE plpgsql AS $$
BEGIN
    list1 := run_step(p_home1, p_id1, p_element1);
    list2 := run_step(p_home2, p_id2, p_element2);
    list3 := run_step(p_home3, p_id3 + length(list1) % 2, p_element3);
END $$;

CREATE OR REPLACE FUNCTION transfer(
    p_id bigint, p_from_home region, p_from bigint, p_to_home region, p_to bigint, p_amount bigint
) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    v_version bigint := {version};
BEGIN
    UPDATE accounts SET balance = balance - p_amount WHERE home = p_from_home AND id = p_from AND balance >= p_amount;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    UPDATE accounts SET balance = balance + p_amount WHERE home = p_to_home AND id = p_to;
    INSERT INTO ledger VALUES (p_from_home, p_id);
    RETURN true;
END $$;

-- The key of the new row depends on a contended counter, so the gateway often retries the call.
CREATE OR REPLACE FUNCTION draw_id(p_home region) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_number bigint;
    v_id bigint;
BEGIN
    UPDATE counters SET draw_count = draw_count + 1 WHERE home = p_home AND id = 0 RETURNING draw_count INTO v_number;
    INSERT INTO draws (home, draw_number) VALUES (p_home, v_number) RETURNING id INTO v_id;
    IF v_number % 2 = 0 THEN
        INSERT INTO draws (home, draw_number) VALUES (p_home, -v_number) RETURNING id INTO v_id;
    END IF;
    RETURN v_id;
END $$;

CREATE OR REPLACE FUNCTION get_version() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN {version};
END $$;

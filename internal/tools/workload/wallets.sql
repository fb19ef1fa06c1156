-- The schema of the workloads hot-account and transfers. Both routines return the amount that they moved.

CREATE TABLE wallets (
    home    region,
    id      bigint,
    balance bigint NOT NULL CHECK (balance >= 0),
    PRIMARY KEY (home, id)
);

-- Both statements are bounded adds.
CREATE FUNCTION debit_wallet(p_from_home region, p_from_id bigint, p_to_home region, p_to_id bigint, p_cents bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    UPDATE wallets SET balance = balance - p_cents WHERE home = p_from_home AND id = p_from_id AND balance >= p_cents;
    IF NOT FOUND THEN
        RETURN 0;
    END IF;
    UPDATE wallets SET balance = balance + p_cents WHERE home = p_to_home AND id = p_to_id;
    RETURN p_cents;
END $$;

-- Reads both balances and then assigns them, so it depends on every earlier write of either. The wallets must differ.
CREATE FUNCTION rewrite_wallets(p_from_home region, p_from_id bigint, p_to_home region, p_to_id bigint, p_cents bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_from bigint;
    v_to   bigint;
BEGIN
    -- The order of the locks spares PostgreSQL deadlocks.
    IF p_from_id < p_to_id THEN
        SELECT balance INTO STRICT v_from FROM wallets WHERE home = p_from_home AND id = p_from_id FOR UPDATE;
        SELECT balance INTO STRICT v_to FROM wallets WHERE home = p_to_home AND id = p_to_id FOR UPDATE;
    ELSE
        SELECT balance INTO STRICT v_to FROM wallets WHERE home = p_to_home AND id = p_to_id FOR UPDATE;
        SELECT balance INTO STRICT v_from FROM wallets WHERE home = p_from_home AND id = p_from_id FOR UPDATE;
    END IF;
    IF v_from < p_cents THEN
        RETURN 0;
    END IF;
    UPDATE wallets SET balance = v_from - p_cents WHERE home = p_from_home AND id = p_from_id;
    UPDATE wallets SET balance = v_to + p_cents WHERE home = p_to_home AND id = p_to_id;
    RETURN p_cents;
END $$;

-- The schema of the workload auction. A bid holds its amount until a higher bid refunds it or the lot is sold.

CREATE TABLE bidders (
    home region, id bigint,
    balance bigint NOT NULL CHECK (balance >= 0), held bigint NOT NULL, spent bigint NOT NULL,
    PRIMARY KEY (home, id)
);

-- The bidder is NULL and the price 0 until the first bid.
CREATE TABLE lots (
    home region, id bigint,
    price bigint NOT NULL, bidder_home region, bidder_id bigint, bid_count bigint NOT NULL,
    PRIMARY KEY (home, id)
);

CREATE TABLE bids (
    home region, lot_id bigint, number bigint,
    bidder_home region NOT NULL, bidder_id bigint NOT NULL, amount bigint NOT NULL, placed_at timestamptz NOT NULL, has_won boolean NOT NULL,
    PRIMARY KEY (home, lot_id, number)
);

-- Returns the number of the bid, or 0 if it is refused, and the home of the bidder that it refunds.
CREATE FUNCTION place_bid(p_lot_home region, p_lot bigint, p_home region, p_bidder bigint, p_amount bigint,
                          OUT o_number bigint, OUT o_refunded_home region) LANGUAGE plpgsql AS $$
DECLARE
    v_lot lots%ROWTYPE;
BEGIN
    o_number := 0;
    SELECT * INTO STRICT v_lot FROM lots WHERE home = p_lot_home AND id = p_lot FOR UPDATE;
    IF p_amount <= v_lot.price THEN
        RETURN;
    END IF;
    UPDATE bidders SET balance = balance - p_amount, held = held + p_amount WHERE home = p_home AND id = p_bidder AND balance >= p_amount;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    IF v_lot.bidder_id IS NOT NULL THEN
        UPDATE bidders SET balance = balance + v_lot.price, held = held - v_lot.price WHERE home = v_lot.bidder_home AND id = v_lot.bidder_id;
    END IF;
    o_number := v_lot.bid_count + 1;
    o_refunded_home := v_lot.bidder_home;
    INSERT INTO bids VALUES (p_lot_home, p_lot, o_number, p_home, p_bidder, p_amount, now(), false);
    UPDATE lots SET price = p_amount, bidder_home = p_home, bidder_id = p_bidder, bid_count = o_number WHERE home = p_lot_home AND id = p_lot;
END $$;

-- Charges the highest bidder and lists the lot again. Returns the number of the winning bid, or 0, and the home of its bidder.
CREATE FUNCTION sell_lot(p_home region, p_lot bigint, OUT o_number bigint, OUT o_winner_home region) LANGUAGE plpgsql AS $$
DECLARE
    v_lot lots%ROWTYPE;
BEGIN
    o_number := 0;
    SELECT * INTO STRICT v_lot FROM lots WHERE home = p_home AND id = p_lot FOR UPDATE;
    IF v_lot.bidder_id IS NULL THEN
        RETURN;
    END IF;
    UPDATE bidders SET held = held - v_lot.price, spent = spent + v_lot.price WHERE home = v_lot.bidder_home AND id = v_lot.bidder_id;
    UPDATE bids SET has_won = true WHERE home = p_home AND lot_id = p_lot AND number = v_lot.bid_count;
    UPDATE lots SET price = 0, bidder_home = NULL, bidder_id = NULL WHERE home = p_home AND id = p_lot;
    o_number := v_lot.bid_count;
    o_winner_home := v_lot.bidder_home;
END $$;

-- An ordinary application, without homes or personal types. Its names sort against its dependencies.
CREATE EXTENSION pgcrypto;
CREATE SCHEMA billing;
COMMENT ON SCHEMA billing IS 'Invoices';
CREATE TYPE order_state AS ENUM ('open', 'paid', 'shipped');
CREATE TABLE users (
    id bigserial PRIMARY KEY,
    email varchar(200) NOT NULL UNIQUE CHECK (email LIKE '%@%'),
    role varchar(20) NOT NULL DEFAULT 'customer' CHECK (role IN ('customer', 'staff')),
    token uuid DEFAULT gen_random_uuid(),
    tags text[] NOT NULL DEFAULT '{}',
    settings jsonb NOT NULL DEFAULT '{"theme": "dark"}',
    invited_by bigint REFERENCES users ON DELETE SET NULL,
    order_count int NOT NULL DEFAULT 0,
    updated_at timestamptz NOT NULL DEFAULT now()
);
CREATE UNIQUE INDEX users_lower_email ON users (lower(email));
CREATE TABLE orders (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    user_id bigint NOT NULL REFERENCES users ON DELETE CASCADE,
    state order_state NOT NULL DEFAULT 'open',
    total numeric(12, 2) NOT NULL CHECK (total >= 0),
    "Delivery Note" text,
    due date
) WITH (fillfactor = 90);
CREATE INDEX orders_open ON orders (user_id, due DESC) WHERE state = 'open';
CREATE TABLE audit (table_name text, operation text, old_row jsonb, new_row jsonb);
CREATE SEQUENCE billing.invoice_numbers START 1000 INCREMENT 10;
CREATE TABLE billing.invoices (
    number bigint PRIMARY KEY DEFAULT nextval('billing.invoice_numbers'),
    order_id int NOT NULL UNIQUE REFERENCES orders DEFERRABLE INITIALLY DEFERRED,
    document bytea,
    term interval DEFAULT '30 days'
);
CREATE VIEW open_orders AS SELECT o.*, u.email FROM orders o JOIN users u ON u.id = o.user_id WHERE o.state = 'open';
CREATE VIEW balances AS SELECT email, sum(total) AS total, count(*) FILTER (WHERE due IS NULL) AS undated_count FROM open_orders GROUP BY email;

CREATE FUNCTION pay_order(order_id int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    paid orders%ROWTYPE;
    invoice_number billing.invoices.number%TYPE;
BEGIN
    UPDATE orders SET state = 'paid' WHERE id = order_id RETURNING * INTO STRICT paid;
    INSERT INTO billing.invoices (order_id) VALUES (paid.id) RETURNING number INTO invoice_number;
    RETURN invoice_number;
END $$;
CREATE FUNCTION count_orders(selected_state order_state) RETURNS bigint LANGUAGE sql STABLE STRICT AS $$
    SELECT count(*) FROM orders WHERE state = selected_state AND total > 0
$$;
CREATE PROCEDURE ship_orders(INOUT shipped_count int) LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    UPDATE orders SET state = 'shipped' WHERE state = 'paid';
    GET DIAGNOSTICS shipped_count = ROW_COUNT;
END $$;
CREATE FUNCTION touch_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := '2030-01-01 00:00Z'; RETURN NEW; END $$;
CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit VALUES (TG_TABLE_NAME, TG_OP, to_jsonb(OLD) - TG_ARGV[0], to_jsonb(NEW) - TG_ARGV[0]);
    RETURN NULL;
END $$;
CREATE FUNCTION count_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE users SET order_count = (SELECT count(*) FROM orders WHERE user_id = NEW.user_id) WHERE id = NEW.user_id;
    RETURN NULL;
END $$;
CREATE TRIGGER touch_row BEFORE UPDATE ON users FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION touch_row();
CREATE TRIGGER audit_row AFTER UPDATE OF state OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION audit_row('due');
CREATE TRIGGER count_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION count_order();
CREATE TRIGGER disabled_audit AFTER INSERT ON users FOR EACH ROW EXECUTE FUNCTION audit_row('token');
ALTER TABLE users DISABLE TRIGGER disabled_audit;

COMMENT ON TABLE users IS 'People who can sign in';
COMMENT ON COLUMN orders.total IS 'With tax';
COMMENT ON FUNCTION pay_order IS 'Returns the invoice''s number';
COMMENT ON TRIGGER audit_row ON orders IS 'Required by accounting';
GRANT SELECT, INSERT ON users, orders TO clerk;
GRANT USAGE ON SCHEMA billing TO clerk;
GRANT USAGE, SELECT ON SEQUENCE users_id_seq TO clerk;
GRANT ALL ON audit TO clerk;
REVOKE ALL ON FUNCTION pay_order FROM PUBLIC;
GRANT EXECUTE ON FUNCTION pay_order TO clerk;

INSERT INTO users (email, token, tags, invited_by, updated_at)
VALUES ('ada@example.com', NULL, '{a,"b c"}', 2, '2024-01-01Z'), ('émile@example.com', NULL, '{}', NULL, '2024-01-01Z');
INSERT INTO orders (user_id, total, "Delivery Note", due) VALUES (1, 12.5, E'tab\tand\nline', '2024-02-29'), (1, 7, '\N', NULL), (2, 0, NULL, NULL);
SELECT pay_order(1);
UPDATE billing.invoices SET document = '\x00ff';

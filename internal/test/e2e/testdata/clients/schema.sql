-- The schema of the driver tests. Each test starts with empty tables.
CREATE TABLE samples (
    home region, id bigint, flag boolean, small smallint, amount numeric(12, 3), ratio double precision, label text,
    data bytea, token uuid, day date, instant timestamptz, span interval, document jsonb, numbers integer[], name personal.text,
    PRIMARY KEY (home, id)
);
CREATE TABLE accounts (home region, id bigint, name personal.text, balance bigint NOT NULL CHECK (balance >= 0), PRIMARY KEY (home, id));
CREATE TYPE trip_state AS ENUM ('requested', 'accepted', 'completed');
CREATE TABLE trips (id int PRIMARY KEY, state trip_state, history trip_state[]);

-- The schema of the random statements. The tables in statements_test.go mirror it.

CREATE TABLE global.kinds (
    id     integer PRIMARY KEY,
    label  text NOT NULL,
    weight numeric(6,2)
);

-- No region column: the table is homed in the region that creates it.
CREATE TABLE settings (
    id     integer PRIMARY KEY,
    name   varchar(6) UNIQUE,
    amount bigint DEFAULT 5,
    note   text
);

CREATE TABLE items (
    home      region,
    id        bigint,
    is_active boolean NOT NULL DEFAULT true,
    rank      smallint,
    quantity  integer NOT NULL DEFAULT 1 CHECK (quantity >= -50),
    kind_id   integer,
    total     bigint,
    price     numeric(6,2) CHECK (price < 100),
    ratio     real,
    score     double precision,
    title     text DEFAULT 'untitled',
    code      varchar(6),
    grade     char(4),
    payload   bytea,
    token     uuid,
    due_on    date,
    seen_at   timestamp,
    made_at   timestamptz,
    lifetime  interval,
    document  jsonb,
    PRIMARY KEY (home, id),
    UNIQUE (home, code)
);
CREATE INDEX items_by_quantity ON items (home, quantity, is_active);
CREATE INDEX items_by_title ON items (home, title);
CREATE INDEX items_by_price ON items (home, price);

CREATE TABLE parts (
    home     region,
    item_id  bigint,
    id       integer,
    quantity integer,
    cost     numeric(6,2) NOT NULL DEFAULT 0,
    label    text,
    made_at  timestamptz,
    PRIMARY KEY (home, item_id, id),
    FOREIGN KEY (home, item_id) REFERENCES items (home, id),
    CHECK (quantity IS NULL OR quantity <> 25)
);
CREATE INDEX parts_by_time ON parts (home, made_at);

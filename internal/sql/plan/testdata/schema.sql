CREATE TABLE a (
    home region, id bigint, n integer, s text, v varchar(5), c char(3), f float8, d numeric(8, 2), ok boolean,
    PRIMARY KEY (home, id)
);
CREATE INDEX a_by_n ON a (home, n, ok);
CREATE INDEX a_by_s ON a (s);
CREATE TABLE b (
    home region, a_id bigint, id integer, n smallint DEFAULT 7 CHECK (n < 1000), s text NOT NULL DEFAULT 'none', day date,
    PRIMARY KEY (home, a_id, id)
);
CREATE INDEX b_by_n ON b (home, n);
CREATE TABLE k (id integer PRIMARY KEY, n integer NOT NULL CHECK (n BETWEEN -50 AND 50), s text UNIQUE, m smallint);
CREATE TABLE empty (id integer PRIMARY KEY, n integer);
INSERT INTO a
SELECT home, i, nullif(i * 7 % 5, 3), nullif('s' || i % 4, 's2'), 'v' || i % 3, 'c' || i % 2, i / 4.0, i * 1.25, nullif(i % 3, 2) = 0
FROM generate_series(1, 7) AS i, (VALUES ('eu'), ('us'), ('br')) AS homes (home) WHERE home <> 'br' OR i < 4;
INSERT INTO b
SELECT home, id + 1, j, nullif((id + j) % 6, 5), 's' || (id + j) % 5, date '2026-01-01' + j
FROM a, generate_series(1, 3) AS j WHERE (id + j) % 3 > 0 AND id <> 3;
INSERT INTO k SELECT i, i % 4, 's' || nullif(i, 5), nullif(i % 3, 0) FROM generate_series(0, 6) AS i;

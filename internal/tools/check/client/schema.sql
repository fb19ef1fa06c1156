CREATE TABLE lists (home region, group_id bigint, id bigint, elements text NOT NULL, PRIMARY KEY (home, group_id, id));
CREATE INDEX lists_by_id ON lists (home, id);
CREATE TABLE global.global_lists (id bigint PRIMARY KEY, elements text NOT NULL);

CREATE TABLE accounts (home region, id bigint, balance bigint NOT NULL CHECK (balance >= 0), PRIMARY KEY (home, id));
CREATE TABLE ledger (home region, id bigint, PRIMARY KEY (home, id));

CREATE TABLE items (home region, id bigint, color bigint NOT NULL, size bigint NOT NULL, PRIMARY KEY (home, id));
CREATE INDEX items_by_color ON items (home, color);

CREATE TABLE subjects (home region, id bigint, secret personal.text, PRIMARY KEY (home, id));
CREATE TABLE copies (
    home region, subject_id bigint, id bigint, secret personal.text,
    PRIMARY KEY (home, subject_id, id),
    FOREIGN KEY (home, subject_id) REFERENCES subjects (home, id)
);

CREATE TABLE counters (home region, id bigint, draw_count bigint NOT NULL, PRIMARY KEY (home, id));
CREATE TABLE draws (home region, draw_number bigint, id bigserial, PRIMARY KEY (home, draw_number));

CREATE TABLE erasure_probes (home region, id bigint, secret personal.text, PRIMARY KEY (home, id));
CREATE TABLE probes (home region, id bigint, marker text, PRIMARY KEY (home, id));
CREATE TABLE global.global_probes (id bigint PRIMARY KEY);

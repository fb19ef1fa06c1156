-- INCLUDE
CREATE TABLE covers (id int PRIMARY KEY, unused int, a int, b text, c jsonb, d int DEFAULT 1, CONSTRAINT covers_a UNIQUE (a) INCLUDE (b), UNIQUE (d, id) INCLUDE (c))
INSERT INTO covers VALUES (1, 0, 1, 'x', '{"k": 1}', 1), (2, 0, 2, NULL, NULL, 2), (3, 0, NULL, 'z', '[]', 3)
CREATE INDEX covers_b ON covers (b DESC) INCLUDE (c, id, b) WHERE d > 1
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'covers' ORDER BY 1
SELECT conname, pg_get_constraintdef(oid), conkey FROM pg_constraint WHERE conrelid = 'covers'::regclass ORDER BY 1
SELECT indexrelid::regclass::text, indnatts, indnkeyatts, indkey, indoption, pg_get_indexdef(indexrelid, 2, true) FROM pg_index WHERE indrelid = 'covers'::regclass ORDER BY 1
! INSERT INTO covers (id, a, b) VALUES (4, 1, 'other')
UPDATE covers SET b = 'y', c = '{"k": 2}' WHERE a = 1
SELECT b FROM covers WHERE a = 1
SELECT c FROM covers WHERE d = 1
INSERT INTO covers (id, a, b) VALUES (4, 1, 'merged') ON CONFLICT (a) DO UPDATE SET b = excluded.b
SELECT b FROM covers WHERE a = 1
ALTER TABLE covers DROP COLUMN unused
UPDATE covers SET b = b || '!'
SELECT a, b FROM covers WHERE a > 0 ORDER BY a
ALTER TABLE covers ALTER COLUMN c TYPE text
SELECT c FROM covers WHERE d = 1
ALTER TABLE covers RENAME COLUMN c TO renamed
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'covers' ORDER BY 1
ALTER TABLE covers DROP COLUMN renamed
SELECT indexname FROM pg_indexes WHERE tablename = 'covers' ORDER BY 1
! CREATE INDEX ON covers (a) INCLUDE (missing)
! CREATE INDEX ON covers (a) INCLUDE ((a + 1))
! CREATE INDEX ON covers (a) INCLUDE (b DESC)
? CREATE TABLE covered_key (id int, a int, PRIMARY KEY (id) INCLUDE (a))

-- A partial unique index with mixed directions, built on existing rows
CREATE TABLE tickets (id int PRIMARY KEY, seat int, rank int, is_valid boolean)
INSERT INTO tickets VALUES (1, 1, 1, true), (2, 1, 1, false), (3, 1, NULL, true), (4, 1, NULL, true), (5, 1, 2, NULL)
! CREATE UNIQUE INDEX ON tickets (seat, rank DESC) WHERE id < 3
CREATE UNIQUE INDEX ON tickets (seat, rank DESC) WHERE is_valid
! UPDATE tickets SET is_valid = true WHERE id = 2
INSERT INTO tickets VALUES (6, 1, 1, true), (7, 1, 1, false), (8, 1, 2, true) ON CONFLICT (seat, rank) WHERE is_valid DO NOTHING
UPDATE tickets SET is_valid = false WHERE seat = 1 AND rank = 1 AND is_valid
UPDATE tickets SET is_valid = true WHERE id = 2
SELECT rank FROM tickets WHERE seat = 1 AND is_valid ORDER BY rank DESC LIMIT 3
SELECT id FROM tickets WHERE seat = 1 AND rank IS NULL AND is_valid ORDER BY id
SELECT id FROM tickets WHERE seat = 1 AND rank = 1 ORDER BY id
DELETE FROM tickets WHERE id IN (1, 2)
SELECT id FROM tickets WHERE seat = 1 AND is_valid ORDER BY id

-- A foreign key finds the rows that a partial index omits, and references a descending index
CREATE TABLE owners (id int PRIMARY KEY, a int, b int)
CREATE UNIQUE INDEX ON owners (a, b DESC)
CREATE TABLE belongings (id int PRIMARY KEY, a int, b int, is_open boolean, FOREIGN KEY (a, b) REFERENCES owners (a, b) ON DELETE CASCADE)
CREATE INDEX ON belongings (a, b) WHERE is_open
INSERT INTO owners VALUES (1, 1, 1), (2, 1, 2), (3, 1, 3)
INSERT INTO belongings VALUES (1, 1, 1, true), (2, 1, 1, false), (3, 1, 2, false), (4, 1, 3, false)
! INSERT INTO belongings VALUES (5, 1, 4, true)
DELETE FROM owners WHERE id = 1
CREATE INDEX ON belongings (a, b DESC) WHERE b IS NOT NULL
DELETE FROM owners WHERE id = 2
SELECT id FROM belongings

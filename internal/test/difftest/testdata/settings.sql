CREATE TABLE visits (id int PRIMARY KEY, seen_at timestamptz, day date)
CREATE FUNCTION set_zone(zone text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('TimeZone', zone, true) $$

-- Each statement of one query string has the settings that precede it.
INSERT INTO visits VALUES (1, '2024-01-01 20:00') RETURNING *; SET LOCAL TimeZone = 'Asia/Tokyo'; UPDATE visits SET day = seen_at RETURNING *; INSERT INTO visits VALUES (2, '2024-01-01 20:00'); SET LOCAL TimeZone = 'America/Lima'; SHOW TimeZone
SELECT * FROM visits; SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT *, seen_at::text FROM visits
SELECT *, seen_at::text FROM visits; SET LOCAL TimeZone = 'Asia/Tokyo'
UPDATE visits SET day = NULL RETURNING set_zone('Asia/Tokyo'); SHOW TimeZone; SET LOCAL TimeZone = 'America/Lima'; UPDATE visits SET day = seen_at RETURNING *
UPDATE visits SET day = NULL RETURNING current_setting('lock_timeout'); SET LOCAL lock_timeout = '5s'; UPDATE visits SET day = NULL RETURNING current_setting('lock_timeout')
DO $$ BEGIN RAISE NOTICE 'raised a'; END $$; SET LOCAL client_min_messages = error; DO $$ BEGIN RAISE NOTICE 'raised b'; DELETE FROM visits; END $$
INSERT INTO visits VALUES (3); SET TRANSACTION READ ONLY; SELECT * FROM visits
! INSERT INTO visits VALUES (4); SET TRANSACTION READ ONLY; DELETE FROM visits
! INSERT INTO visits VALUES (5); SET LOCAL statement_timeout = '100ms'; SELECT pg_sleep(5)
SELECT * FROM visits

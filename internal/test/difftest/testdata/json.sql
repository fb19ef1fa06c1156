CREATE TABLE j_items (id int PRIMARY KEY, name text, price numeric, tags text[], added_at timestamptz, document json)
INSERT INTO j_items VALUES (1, 'a"b', 1.50, '{x,y}', '2024-01-01Z', '{"b": [1, {"c" : 2.0}], "a": "x\n", "a": 1e2, "n": null}'), (2, NULL, 4, NULL, NULL, '[ 1, "two", null ]')

-- Builders and aggregates
SELECT to_json(i), to_jsonb(i), row_to_json(i.*), json_build_array(id, name, tags, i, ROW(1, ROW('x'))), json_build_array(), jsonb_build_object('row', i), array_to_json(tags), to_json(ARRAY[i]) FROM j_items i
SELECT json_agg(i ORDER BY id), jsonb_agg(i ORDER BY id DESC), json_agg(name ORDER BY id), json_agg(ARRAY[id] ORDER BY id), jsonb_agg(DISTINCT -id), json_agg(id) FILTER (WHERE false) FROM j_items i
SELECT json_object_agg(id, i ORDER BY id), jsonb_object_agg(1, price ORDER BY id), array_to_json(array_agg(i ORDER BY id)) FROM j_items i
SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT json_agg(added_at) OVER (ORDER BY id), (SELECT json_agg(s) FROM (SELECT i.id AS key, i AS nested) s) FROM j_items i
SELECT to_json(b), to_json(a) FROM j_items a LEFT JOIN j_items b ON b.id = a.id + 1
! SELECT json_object_agg(name, id) FROM j_items
! SELECT to_json('a')

-- Type json keeps its text.
SELECT document -> 'b', document ->> 'a', document -> 'n', document ->> 'n', document -> 1, document ->> -2, document -> '1', document #> '{b,1}', document #>> '{b,-1,c}', document #> '{}', json_typeof(document) FROM j_items
SELECT json_extract_path(document, 'b', '0'), json_extract_path_text(document, '1'), jsonb_extract_path(document::jsonb, 'b'), jsonb_extract_path_text(document::jsonb, 'b', NULL) FROM j_items
SELECT e.*, t.*, b.* FROM j_items, json_each(document) e, json_each_text(document) t, jsonb_each(document::jsonb) b WHERE id = 1 AND e.key = t.key AND b.key = t.key
SELECT json_array_elements(document), json_array_elements_text(document), json_array_length(document) FROM j_items WHERE id = 2
SELECT json_object_keys(document), jsonb_object_keys(document::jsonb) FROM j_items WHERE id = 1
! SELECT jsonb_each_text('[]')

-- Subscripts and edits of jsonb
SELECT d['b'][1]['c'], d[1], d['1'], d[NULL], d - 'a', d - 'two', d - '{a,b}'::text[], jsonb_strip_nulls(d) FROM j_items, LATERAL (SELECT document::jsonb) s(d)
SELECT '[1,2,3]'::jsonb - -1, '[1]'::jsonb - 5, '{"a":[1,{"b":2}]}'::jsonb #- '{a,1,b}', '{"a":1}'::jsonb #- '{a,b}', '{"a":1}'::jsonb #- '{}'
SELECT jsonb_insert('{"a":[0,1]}', p, '"x"', after) FROM (VALUES ('{a,1}'::text[]), ('{a,-1}'), ('{a,9}'), ('{a,-9}'), ('{b}'), ('{b,c}')) v(p), unnest('{t,f}'::bool[]) after
! SELECT jsonb_insert('{"a":1}', '{a}', '2')
! SELECT '1'::jsonb - 'a'
! SELECT '{}'::jsonb - 1
! SELECT '[1]'::jsonb #- '{a}'

-- SQL/JSON paths
SELECT jsonb_path_query_array(d, '$.b.c'), jsonb_path_query_array(d, '$.*'), jsonb_path_query_first(d, 'lax $."b"[last]'), jsonb_path_exists(d, '$[2]'), d @? '$.a[0]', jsonb_path_query(d, '$[*]') FROM j_items, LATERAL (SELECT document::jsonb) s(d)
? SELECT jsonb_path_query_first('{}', '$.a ? (@ > 1)')
? SELECT jsonb_path_query_first('{}', '$.a.size()')

-- Variance
SELECT stddev(price), stddev_pop(id), var_samp(id::bigint), var_pop(price), variance(price::float8), stddev_pop(id::real), stddev(id) FILTER (WHERE id = 1), var_pop(1), var_pop('NaN'::numeric) FROM j_items

-- Extensions
CREATE EXTENSION pgcrypto; CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA public; CREATE EXTENSION IF NOT EXISTS plpgsql
SELECT extname, extversion FROM pg_extension
SELECT digest('a', 'sha1'), public.digest('a'::bytea, 'SHA512'), hmac('a', 'key', 'sha256'), uuid_generate_v5(uuid_ns_url(), 'a'), uuid_generate_v3(uuid_ns_x500(), 'a'), uuid_generate_v4() <> uuid_nil()
! CREATE EXTENSION pgcrypto
? CREATE EXTENSION citext
? SELECT gen_salt('bf')
DROP EXTENSION pgcrypto

-- A routine precedes a function that an earlier release lacked.
CREATE FUNCTION digest(a text, b text) RETURNS text LANGUAGE sql AS 'SELECT a || b'; SELECT digest('a', 'sha1')

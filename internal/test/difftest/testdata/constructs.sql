CREATE TABLE nodes (
    home region, id bigint, parent_id bigint, weight integer CHECK (weight >= 0), label varchar(12) DEFAULT 'none', cost numeric(8, 2),
    tags text[], scores integer[], options json,
    PRIMARY KEY (home, id), UNIQUE (home, label, id)
);
CREATE TABLE edges (
    home region, node_id bigint, "Order" smallint NOT NULL, seen_at timestamptz(3), PRIMARY KEY (home, node_id, "Order"),
    FOREIGN KEY (home, node_id) REFERENCES nodes (home, id) ON DELETE CASCADE
);
CREATE INDEX nodes_by_parent ON nodes (parent_id);
CREATE FUNCTION sum_elements(numbers integer[], OUT total bigint) LANGUAGE plpgsql AS $$
BEGIN total := 0; FOR i IN 1..coalesce(array_length(numbers, 1), 0) LOOP total := total + coalesce(numbers[i], 0); END LOOP; END $$;
INSERT INTO nodes SELECT h, n, n / 2, nullif(n * 7 % 5, 4), 'n' || n % 4, n * 1.25, ARRAY['t' || n % 3, NULL, 'a "b"'], ARRAY[n % 3, n]
    FROM generate_series(1, 12) n, unnest(ARRAY['eu', 'br']) h
-- templates
-- Arrays
SELECT ARRAY[{int4}, {int4}, NULL], ARRAY[{text}, {text}], ARRAY[{numeric}, {int8}], ARRAY[]::uuid[], ARRAY[{timestamptz}], ARRAY[{bytea}], ARRAY[{jsonb}]
SELECT ARRAY[{bool}], ARRAY[{interval}], ARRAY[{date}], ARRAY[{float8}], ARRAY[{uuid}], ARRAY['1', '2']::smallint[], ARRAY[{numeric}]::numeric(3, 0)[]
SELECT '{ a , "b c", NULL, "NULL", x\,y, "\"" }'::text[], '[0:1]={4,5}'::int[], '{ }'::int[], '{1.5, 2.5}'::numeric[]::int[], '{abc, d}'::varchar(2)[]
SELECT '{1,,2}'::int[]
SELECT '{1, 2'::int[]
SELECT '{"a"b, c}'::text[]
SELECT '[1:3]={1,2}'::int[]
SELECT id, tags[1], tags[{int4}], scores[2:], scores[:{int2}], scores[{int2}:{int2}], cardinality(tags), array_upper(scores, 1), array_lower(scores, {int2}) FROM nodes
-- The casts of tags to text avoid a flag of the binary format, which PostgreSQL leaves set once an array has held a NULL.
SELECT scores || {int4}, {int8} || scores, scores || scores, (tags || '{x, y}')::text, array_append(NULL, weight), array_cat(scores, NULL), array_remove(tags, NULL)::text FROM nodes
SELECT array_position(scores, {int4}), array_position(tags, NULL), array_to_string(tags, {text}), array_to_string(tags, '-', {text}), to_jsonb(scores) FROM nodes
SELECT id, scores @> ARRAY[{int4}], scores <@ '{0,1,2}', tags && ARRAY['t1', NULL], scores = ARRAY[1, 1], scores < ARRAY[{int4}], tags @> tags FROM nodes
SELECT string_to_array({text}, 'a'), string_to_array({text}, NULL), string_to_array('a,,b', ',', ''), string_to_array({text}, '')
SELECT id FROM nodes WHERE home = {=region} AND id = ANY ('{3, 99, NULL, 3, 1}') ORDER BY id DESC /* ordered */
SELECT home, id FROM nodes WHERE home = ANY ('{br, eu}') AND parent_id = ANY (ARRAY[{int4}, 2]::int[])
SELECT id FROM nodes WHERE id = ANY (NULL::bigint[]) OR id <> ALL ('{1, 2}') AND {int4} = ANY (scores)
SELECT a.id, b.id FROM nodes a JOIN nodes b ON b.home = a.home AND b.id = ANY (a.scores)
SELECT {int4} > ALL ('{ }'::int[]), {int4} = ANY ('{1, NULL}'::int[]), {text} LIKE ANY ('{a%, %b}')
SELECT 1 = ANY (1)
SELECT ARRAY[1] = 1
SELECT ARRAY[]
SELECT DISTINCT scores[:1] FROM nodes ORDER BY 1 DESC /* ordered */
SELECT label::text, array_agg(weight ORDER BY id, home), array_agg(DISTINCT parent_id ORDER BY parent_id), array_agg(id) FILTER (WHERE id < 0) FROM nodes GROUP BY 1
SELECT id, ARRAY(SELECT c.id FROM nodes c WHERE c.home = n.home AND c.parent_id = n.id ORDER BY 1), sum_elements(scores) FROM nodes n
UPDATE nodes SET tags = tags[2:] || {text}::text, options = json_build_object('id', id, 'list', scores) WHERE home = {=region} AND id = ANY ('{2, 5}') RETURNING id, tags::text, scores, options
SELECT '{"b":  1, "a": 2}'::json, '{"b":  1, "a": 2}'::json::jsonb, {jsonb}::json
-- Set-returning functions
SELECT * FROM unnest(ARRAY[{int4}, {int4}, 3], ARRAY[{text}]) WITH ORDINALITY AS t (a, b, n)
SELECT id, unnest(tags), generate_subscripts(scores, 1), generate_series(1, weight) FROM nodes WHERE home = {=region}
SELECT n.id, t, s.* FROM nodes n, unnest(n.tags) t LEFT JOIN LATERAL generate_series(1, n.weight) WITH ORDINALITY s ON t IS NULL
SELECT (e).x, (e).n, (ROW(1, 'a'::text)).f2 FROM (SELECT information_schema._pg_expandarray(scores) AS e FROM nodes) t
SELECT value, jsonb_array_elements_text('[1, "a", null, [2]]') FROM jsonb_array_elements('[1, {"a": null}]')
SELECT element ->> 'a', label FROM jsonb_array_elements('[{"a": 1}]') element, jsonb_array_elements_text('["b"]') label
SELECT count(parent), count(parent.*), count(child) FROM nodes child LEFT JOIN nodes parent ON parent.home = child.home AND parent.id = child.parent_id
SELECT e::text, e IS NULL, e IS NOT NULL FROM edges e RIGHT JOIN nodes n ON e.node_id = n.id
SELECT -1.5::float8 x, -5::numeric(3, 1), 2 - -5::bigint, -2::float8 ^ 2, -0::float8 y, -(3::float4), - -4::int8
SELECT -0.0::float8 x, -5::numeric(3, 1), 2 - -5::bigint, -2::float8 ^ 2, -0::float8 y, -(3::float4), - -4::int8
-- Recursion
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < {int4}) SELECT sum(n), count(*) FROM t
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT * FROM t LIMIT 5
WITH RECURSIVE t (n) AS (VALUES (1), (1) UNION SELECT (n + {int4}) % 7 FROM t) SELECT a.n, b.n FROM t a JOIN t b ON a.n = b.n + 1
WITH RECURSIVE t AS (SELECT id, ARRAY[id] AS path FROM nodes WHERE home = 'eu' AND id = 1 UNION ALL SELECT n.id, path || n.id FROM nodes n JOIN t ON n.parent_id = t.id AND n.home = 'eu') SELECT * FROM t ORDER BY path /* ordered */
SELECT id, (WITH RECURSIVE up (id) AS (SELECT n.id UNION ALL SELECT id / 2 FROM up WHERE id > 1) SELECT count(*) FROM up) FROM nodes n
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL (WITH u AS (SELECT n FROM t) SELECT a.n + 1 FROM u a, u b WHERE a.n < 4)), v AS (SELECT 1 UNION SELECT 2) SELECT * FROM t, v
WITH RECURSIVE t (n) AS (SELECT 100 UNION ALL SELECT n + 1 FROM t WHERE n < 103) INSERT INTO nodes (home, id) SELECT 'br', n FROM t ON CONFLICT DO NOTHING
WITH RECURSIVE t (n) AS (SELECT n FROM t UNION SELECT 1) SELECT * FROM t
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT a.n FROM t a, t b) SELECT * FROM t
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 0.5 FROM t) SELECT * FROM t
-- Windows
SELECT id, row_number() OVER (PARTITION BY home ORDER BY weight DESC, id), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM nodes WINDOW w AS (ORDER BY weight NULLS FIRST)
SELECT id, lag(weight) OVER w, lead(weight, {int2}, -1) OVER w, ntile(5) OVER w, first_value(cost) OVER w, last_value(id) OVER w, nth_value(id, 3) OVER w FROM nodes WINDOW w AS (PARTITION BY home ORDER BY id)
SELECT id, sum(weight) OVER (), avg(cost) OVER (PARTITION BY label), count(*) OVER (ORDER BY weight), max(id) FILTER (WHERE weight > {int2}) OVER (ORDER BY parent_id) FROM nodes
SELECT id, array_agg(id) OVER (w ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), sum(id) OVER (w ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING), min(id) OVER (w ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM nodes WINDOW w AS (PARTITION BY home ORDER BY id)
SELECT id, count(*) OVER (ORDER BY weight RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING), string_agg(label, '') OVER (ORDER BY id, home ROWS UNBOUNDED PRECEDING) FROM nodes
SELECT weight + 1, sum(sum(id)) OVER (ORDER BY weight + 1), rank() OVER (ORDER BY count(*)) FROM nodes GROUP BY weight + 1 HAVING count(*) > 1
SELECT id FROM nodes WHERE home = 'eu' ORDER BY row_number() OVER (ORDER BY cost DESC), id LIMIT 3 /* ordered */
UPDATE nodes n SET weight = r.position FROM (SELECT id, rank() OVER (ORDER BY label) AS position FROM nodes WHERE home = 'br') r WHERE n.home = 'br' AND n.id = r.id
SELECT ntile(0) OVER () FROM nodes
SELECT id FROM nodes WHERE row_number() OVER () = 1
SELECT sum(rank() OVER ()) OVER () FROM nodes
SELECT rank() OVER (ORDER BY id) FROM nodes GROUP BY weight
SELECT rank() FROM nodes
SELECT rank() OVER missing FROM nodes
SELECT id % 3, sum(count(*)) OVER w, array_agg(DISTINCT id % 2 ORDER BY id % 2) FROM nodes GROUP BY id % 3 WINDOW w AS (ORDER BY id % 3) ORDER BY 1
-- Scalar functions
SELECT format('%s|%5s|%-4s|%L|%I|%%|%1$s', {text}, {int4}, {bool}, {text}, 'a b'), quote_ident({text}), quote_ident('user'), quote_literal({text}), quote_nullable({date})
SELECT regexp_replace({text}, '(a|abc)(b?)', '<\2\&\\>', 'gi'), regexp_replace({text}, 'b*', '-', 'g'), regexp_replace(' a b ', '^\s*|(\s*)$', '[\1]', 'g'), regexp_match({text}, '(a)|(b)'), substring({text} FROM '.+?b'), initcap({text}), translate({text}, 'abë', 'é')
SELECT to_char({timestamptz}, 'YYYY-MM-DD"T"HH24:MI:SS.US'), to_char({timestamp}, 'FMDay, Dy FMDD Month MON YY, FMHH12:MI:SS.MS am'), to_char({date}, 'day 1 HH PM'), make_date(2024, {int2}, 29)
SELECT d #> '{b, -1}', d #>> ARRAY['a', {text}], d #>> '{ }', d ?| ARRAY['a', NULL], d ?& '{a, b}' FROM (VALUES ({jsonb}), ('{"a": {"": 1, "b": "x"}, "b": [1, [2]]}')) v (d)
SELECT jsonb_set(d, '{b, 9}', {jsonb}), jsonb_set(d, '{b, -9}', '0'), jsonb_set(d, '{a, c}', '0', {bool}), jsonb_set(d, '{x, y}', '0'), jsonb_set(d, '{ a }', '[]') FROM (VALUES ('{"a": {"b": "x"}, "b": [1, [2]]}'::jsonb)) v (d)
SELECT jsonb_set({jsonb}, ARRAY[{text}], '1')
-- The catalog
SELECT o.position, p.partstrat, count(i.inhparent) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace CROSS JOIN LATERAL (SELECT array_position(current_schemas(true), nspname)) o (position) LEFT JOIN pg_partitioned_table p ON partrelid = c.oid LEFT JOIN pg_inherits i ON inhparent = c.oid WHERE relname = 'edges' GROUP BY 1, 2
SELECT 'nodes'::regclass::text, 'public.EDGES'::regclass::text, 'int8'::regtype::text, 'varchar(3)[]'::regtype::oid, 23::regtype::text, pg_typeof({numeric})::text, 'sum_elements'::regproc::regprocedure::text
SELECT 'missing'::regclass
SELECT (-1)::oid, 4000000000::oid::int, 'abc'::"char", repeat('é', 40)::name, '1 2'::int2vector, ('1 2'::int2vector)[0], '1 2'::int2vector::int2[], to_regtype('missing')::text
SELECT attname, attnum, attlen, atttypmod, attnotnull, atthasdef, attstorage, attbyval FROM pg_attribute WHERE attrelid = 'edges'::regclass AND attnum > 1
SELECT format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid) FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE attrelid = 'nodes'::regclass AND attnum > 1
SELECT conname, contype, conkey, confkey, confdeltype, conindid::regclass::text, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid IN ('nodes'::regclass, 'edges'::regclass)
SELECT indexrelid::regclass::text, indkey, indisunique, indisprimary, pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 3, true) FROM pg_index WHERE indrelid = ANY (ARRAY['nodes'::regclass::oid, 'edges'::regclass::oid])
SELECT typname, oid, typlen, typtype, typcategory, typelem, typarray, typbyval FROM pg_type WHERE oid IN (16, 17, 18, 19, 20, 25, 26, 114, 701, 1007, 1009, 1043, 1184, 1186, 1700, 2205, 2249, 2950, 3802)
SELECT proname, prokind, proargnames, proargmodes, proargtypes, proallargtypes, pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc WHERE proname = 'sum_elements'
SELECT column_name::text, ordinal_position::int, is_nullable::text, data_type::text, udt_name::text, column_default::text, character_maximum_length::int, numeric_precision::int, numeric_scale::int, datetime_precision::int FROM information_schema.columns WHERE table_name IN ('nodes', 'edges') AND column_name <> 'home'
SELECT constraint_name::text, constraint_type::text, column_name::text, position_in_unique_constraint::int FROM information_schema.table_constraints JOIN information_schema.key_column_usage USING (constraint_name, table_name) WHERE table_name = 'edges'
SELECT unique_constraint_name::text, update_rule::text, delete_rule::text, column_name::text FROM information_schema.referential_constraints JOIN information_schema.constraint_column_usage USING (constraint_name) WHERE constraint_name LIKE 'edges%'
SELECT indexname, indexdef FROM pg_catalog.pg_indexes WHERE pg_catalog.pg_indexes.tablename OPERATOR(pg_catalog.~) '^(edges|nodes)$' COLLATE pg_catalog.default
UPDATE nodes SET weight = (SELECT relnatts FROM pg_class WHERE oid = 'edges'::regclass) WHERE home = 'eu' AND id = 12 RETURNING weight

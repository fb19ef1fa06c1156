# System catalogs, arrays and windows

## Problem

psql's `\d`, SQLAlchemy, JDBC and asyncpg failed with 42P01. Their queries, logged by stock PostgreSQL, need
about 35 relations, 25 functions, arrays, recursion, `row_number()` and several set-returning functions in
lockstep. Whatever is added can also run in a write, which every replica replays.

## Options

| Question | Option | Verdict |
|---|---|---|
| Catalog relations | Match the clients' query strings | Rejected: each client version differs. SQLAlchemy 1.4 and 2 send different reflection queries. |
| | Stored rows, maintained by DDL | Rejected: a second copy that each DDL statement and staged change must keep right, and a format to freeze. |
| | `information_schema` as SQL views over `pg_catalog` | Rejected: it needs view expansion and typed view columns, and was no shorter than Go. |
| | Rows derived from the immutable `Catalog`, cached per catalog | Chosen. A scan reads the catalog's version row, so a snapshot covers it and replay is deterministic. There is no index: a correlated subquery is quadratic in the number of columns. |
| Name lookup | User tables first | Rejected: a cached plan has no dependency on a table that does not exist, so replicas could compile different plans. `pg_catalog` comes first, as in PostgreSQL. |
| `regclass` | Resolve names at compile time | Impossible: literals are lifted to parameters before compilation. The cast is a call that reads the catalog, and the value carries its name, so output needs no catalog. |
| Arrays of personal values | References as elements | Rejected: erasure, redaction and the subject check would all have to look inside values. An array built from a personal value is one personal value, and `unnest` refuses it, since the row count is its length. |
| Array layout | A list, like a record | Rejected: a PL/pgSQL loop over subscripts would be quadratic at one step per iteration. An offset table makes a subscript constant time. |

## What went wrong

- `json_build_object` began as an alias of the `jsonb` function. The comparison with PostgreSQL refused it at once
  (key order, spacing, floats), so `json` became a type of its own.
- A parameter in the recursive term of a `WITH` query can meet a personal value through the working table, which
  is read before that term is bound. Columns now remember that they met one, and the term is marked afterwards.
- Package `regexp` omits an empty match that directly follows another; PostgreSQL does not (`regexp_replace('abc',
  'b*', '-', 'g')`). That is repaired. It also assigns ambiguous groups by order, not by length, as in
  `(a|ab)(.?)`. That would need another engine, and is documented instead.

## Result

For one schema, SQLAlchemy 1.4 and 2 and asyncpg print the same as on PostgreSQL 15. JDBC differs in OIDs and
page counts, and psql in sizes, roles and databases.

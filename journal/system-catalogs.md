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

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### System catalogs

`pg_catalog` and `information_schema` are read-only relations that any query can read, filter and join. They
show the schema as of the statement's snapshot, and need no wait for another region. psql's `\d` commands,
SQLAlchemy's reflection, JDBC's `DatabaseMetaData` and asyncpg's type lookup work on them.

```sql
SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'riders';
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'trips'::regclass;
```

| Group | Contents |
|---|---|
| Tables | `pg_class`, `pg_attribute`, `pg_attrdef`, `pg_index`, `pg_constraint`, `pg_sequence`, `pg_proc`, `pg_type`, `pg_enum`, `pg_description`, `pg_extension`, `pg_namespace`, `pg_database`, `pg_auth_members`, `pg_am`, `pg_opclass`, `pg_collation`, `pg_language`, `pg_tablespace`; `pg_depend` for owned sequences |
| Views | `pg_tables`, `pg_views`, `pg_available_extensions`, `pg_indexes`, `pg_sequences`, `pg_roles`, `pg_user`, `pg_settings` |
| `information_schema` | `schemata`, `tables`, `columns`, `table_constraints`, `key_column_usage`, `constraint_column_usage`, `referential_constraints`, `check_constraints`, `sequences`, `routines`, `parameters`, with their common columns |
| Always empty | Those of missing features, such as `pg_trigger`, `pg_inherits` and `pg_policy`. `\dS` lists all relations |
| Types | `oid`, `name`, `"char"`, `int2vector`, `oidvector`, `regclass`, `regtype`, `regproc`, `regprocedure`, `regnamespace`, `regrole`. A column cannot have a `reg` type |
| Functions | `format_type`, `pg_typeof`, `pg_get_indexdef`, `pg_get_constraintdef`, `pg_get_expr`, `pg_get_viewdef`, `obj_description`, `col_description`, `pg_get_functiondef`, `pg_get_function_arguments`, `pg_get_function_result`, `pg_get_userbyid`, `pg_table_is_visible`, `to_regclass`, `has_table_privilege`, `current_schemas`, `current_setting` |

### Differences from PostgreSQL

- The type `region` appears as `text`, and `personal.T` as T. A schema that a tool generates from the catalog
  therefore has no homes and no personal columns. `pg_get_functiondef` returns the original statement, with its
  personal types, and `EXPLAIN` names the personal columns that a statement uses.
- Every role sees every object, in `information_schema` too. The role `domicile` owns all of them.
- Checks, index expressions and views are shown as written, without PostgreSQL's added casts and parentheses. So is a default, apart from its outermost constant, operator or keyword.
- `pg_proc` lists your routines and only some built-in functions, and `pg_type` has no row types. `pg_attribute` has no rows for system or
  dropped columns. As in PostgreSQL, a column keeps its number, and that of a dropped one is not reused.
- The OID of a table is a hash, so it does not show the order of creation. `TRUNCATE` changes it, and renaming a constraint changes its own.
- `information_schema` has no constraint rows for `NOT NULL`, and its columns have base types instead of domains.
- `pg_settings` lists only the settings that are the same in every session. `current_setting` knows the others too.

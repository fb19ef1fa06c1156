# Matching PostgreSQL's order of evaluation

## Problem

A comparison with PostgreSQL 15 found 16 kinds of differences. The worst came from evaluating too early or too
often. `UPDATE t SET v = next_v()` computed all rows before it wrote any, and stored 3, 3 for 3, 4. A `WITH` query
ran to its end despite `LIMIT`. A subquery divided by zero in a row that the outer query discards. A correlated
`NOT EXISTS` without an index exceeded 10 s on 20,000 rows.

The rejected options below were reasoned about, not built.

## Decisions

| Subject | Choice | Rejected |
|---|---|---|
| Visibility in routines | The linker collects the tables that each routine reads. Only if the statement may write one of them does it take a snapshot and write row by row | Treating every `VOLATILE` function as volatile: that is the default, so `WHERE id = find_id(...)` would lose its index. A snapshot of all tables: every bounded add would become a read |
| Storing `STABLE` | Parsed from the stored `CREATE` text, so older routines get it with no migration | A new catalog field |
| Volatile `WITH` queries | A coroutine computes a row when a reader needs it. It is stopped before the statement's first write, since a store forbids a write during a scan | Streaming without a cache, which repeats the effects on a second scan. Buffering each scan, which makes an inner `LIMIT` read the whole table |
| Columns of subqueries | Drop unused columns, push down conditions on plain columns, and keep any other error in its register until it is read | Merging the subquery into its parent, which needs placeholders for outer joins and changes the personal type check |
| Correlated subqueries | A hash table per FROM item and key prefix, kept for the statement. It serves `EXISTS`, scalar subqueries and `LATERAL` alike. It starts at the fifth run with 64 rows and grows fourfold | A semi join operator, which covers only `EXISTS` in `WHERE`. One table of all rows, which would read every home for `b.home = a.home` |
| `SKIP LOCKED`, `NOWAIT` | 0A000. PostgreSQL's answer needs row locks across gateways | |

The `NOT EXISTS` on 20,000 rows now takes 0.2 s (one run, two regions on a loaded machine).

A deferred error can vanish where PostgreSQL reports it, as in a grouped subquery whose failing row a join discards.
No row is wrong in that case.

## Wrong guesses

- `INSERT` was reported as correct. It had the same fault whenever its rows came from a table.
- The first version cleared the caller's snapshot in the PL/pgSQL interpreter. An existing test with a routine written
  in Go then saw stale rows, so the plan now clears it at each call.
- The first test for unsupported date formats counted any three numbers as a date, and gave 0A000 for the invalid
  `'2023-01-01 10'`.

## Ignored clauses

A test type-checks the SQL packages and lists each field of a parse tree node that nothing reads. Each needs a
stated reason. It cannot see a field that one statement reads and another ignores. Reading the code found those:
schemas of operators and collations, database qualifiers, options in `ON CONFLICT`, and unlogged sequences. It also
found that a volatile `GROUP BY` key was evaluated twice, and that two volatile aggregates shared one result.

## Rows that are never fetched

`unfetched_rows.sql` compares these cases with PostgreSQL.

- A `FOR` loop fetches 10 rows and then 50 at a time. In a procedure or `DO` block outside a transaction block it fetches single rows.
  Refusing an early exit was not enough, because a volatile function in the query also sees the body's writes from the second batch on.
  So such a query reads a statement snapshot, and runs the body between its batches. A replay takes "inside a transaction block" from the memo, which costs other programs nothing.
- A cursor or portal would have to keep a suspended execution between requests, and a replay would have to interleave it alike. Instead
  the first write or session function past the row limit gets 0A000. A static refusal would break drivers that fetch `SELECT nextval(...)` with a limit of 1.
- A set-returning `sql` function is lazy only in a target list, where one with side effects gets 0A000.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Order of evaluation

Domicile follows the rules that PostgreSQL's manual defines. `CASE` evaluates only the branch that it needs. A `WITH` query with side
effects runs once. An output with side effects runs after `ORDER BY` and `LIMIT`, unless it is a key of the sort, the grouping or `DISTINCT`.

The manual defines no order or number of calls in the following cases, so they can differ from those of a PostgreSQL plan.

| Case | PostgreSQL's manual | To control the calls |
|---|---|---|
| A routine with side effects in `WHERE` or `HAVING` | [Expression Evaluation Rules](https://www.postgresql.org/docs/15/sql-expressions.html#SYNTAX-EXPRESS-EVAL) allows any order | Guard it with `CASE` |
| Such a routine in a subquery's output, for a row that the outer query rejects | [`SELECT`](https://www.postgresql.org/docs/15/sql-select.html) computes `FROM` before `WHERE`. Applying an outer condition earlier is optional | Put the condition in the subquery |
| A volatile call that is written in two outputs, or in an output and in `ORDER BY` | [Function Volatility Categories](https://www.postgresql.org/docs/15/xfunc-volatility.html) does not promise that they share a value | Call it once, in a subquery |

Conditions are not sorted by cost, except that a call of a routine with side effects follows those whose routines have a lower total `COST`, and that have no correlated subquery,
`ALL (subquery)` or top-level `IN (subquery)`. An SQL function that PostgreSQL inlines costs what its body does. Its `AND` is divided, unless it has personal or random values. No `AND` is extracted from `NOT` or `OR`.

### Refused with 0A000

| Area | Features |
|---|---|
| Statements | `MERGE`, `SELECT INTO` outside a routine, unlogged sequences, sequences with `CYCLE`, a cursor whose query may write, triggers, and some forms of schema objects |
| Types | Multidimensional arrays, assignment to a subscript, a table's row type outside a PL/pgSQL declaration, domains, composite types, ranges, `timetz`, `xml`, `money`, bit strings, `macaddr`, geometric types; collations other than `C` and `POSIX`; rare input formats such as `'2024 05 06'`, `'P0001-02-03'` and the time zones `MSK` and `CET-1CEST` |
| Queries | Writes in `WITH`, a reference to a later `WITH` query, a whole-row reference to an outer-joined subquery, system columns such as `ctid`, a sequence in `FROM`, PostgreSQL's other system relations and columns, `SEARCH`, `CYCLE`, grouping sets, `GROUPS` and `EXCLUDE` frames, `WITH TIES`, `ROWS FROM`, `rank` and the like `WITHIN GROUP`, `SIMILAR TO`, back references in regular expressions, and a match whose length depends on whether a lazy or a greedy part prevails |
| Functions | `to_char` of an interval, `to_number`, `clock_timestamp`, hyperbolic functions and the other functions of PostgreSQL |
| Routines | Overloading, of a built-in function too; parameter defaults, `VARIADIC`, `BEGIN ATOMIC`, a table's row type as the result; outside `FROM`, a set-returning `sql` function whose last `SELECT` writes or calls `nextval` or the like |

### Differences from PostgreSQL

- Text has PostgreSQL 18's built-in locale `C.UTF-8`. It sorts bytewise, and `lower`, `upper`, `initcap`, `ILIKE` and regular expressions use the simple case
  mappings and the character classes of Unicode 16.0. With `COLLATE "C"` they know only ASCII letters. A routine does not inherit the collation of its arguments.
- Plans depend only on the statement and the schema. There are no statistics.
- Outside a `READ ONLY` transaction, a call counts as a write if any branch of the routine writes. A transaction
  that makes such a call while it is `READ ONLY` cannot write before or after (0A000).
- A cursor, a portal with a row limit, a set-returning routine and a `FOR` loop without a volatile call compute all their rows
  before the first is used, so an unused row can raise an error or a notice.
- A locking subquery or CTE omits modified rows only if it has one reader and is the only source of a `SELECT` without grouping, `DISTINCT`, a window function or a subquery in `WHERE`.
  That `SELECT` must be the statement, or such a source itself. In a join, an expression, a set operation or a write, it gets 0A000 when it reaches a row that was
  modified since its statement started, unless it has returned that row before for the same outer values. A joined one with `LIMIT` and no outer values counts as locked before the join starts, and returns all its rows.
- In the binary format of a record, every integer is a `bigint`, and an array with no element but NULL is a `text[]`.
- In a routine that an earlier release stored, `RETURN QUERY` converts its columns to the result types, except that it does not round to an integer or a date (42804).
- A `STABLE` routine that writes, which an earlier release accepted, runs as `VOLATILE`.
- Tuning options change nothing: planner and memory settings, storage parameters, a sequence's `CACHE`, the options of `VACUUM`, and a
  function's `ROWS`, `PARALLEL` and `LEAKPROOF`.
- Errors in a body with literals are reported when it is created, not when the statement is reached.
- `CREATE TABLE IF NOT EXISTS` validates its columns, defaults and checks even if the table exists.
- A personal `integer` literal or parameter may be widened to `bigint`, so an expression that overflows
  `integer` in PostgreSQL can succeed.
- A `CHECK` violation in a bounded add has no `DETAIL`.
- An `EXCEPTION` handler also catches a failed conversion of the value of its block's `RETURN`.
- `RAISE INFO` arrives as a `NOTICE`, and so does `RAISE WARNING` with its own SQLSTATE.
- `random()` and `gen_random_uuid()` derive from a seed that is in the log, so every region can compute
  their results. A call that flows into or meets a personal value is personal instead, and the gateway draws it from a
  secret seed. The shared result of a routine that calls them cannot become personal (42501). A column's default counts only if the routine also reads such a column or `PG_EXCEPTION_DETAIL`.
- In DDL, `statement_timestamp()` equals `now()`.
- Time zones come from an embedded copy of IANA release 2025c.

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

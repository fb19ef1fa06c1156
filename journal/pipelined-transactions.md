# Deferring statements in the protocol layer

## Problem

A one-shot transaction is retried inside the gateway, and an interactive one can fail with 40001. The
protocol delivers statements one at a time, and a server cannot tell at an `Execute` whether a `Sync`
comes next.

## Options

1. Run each `Execute` at once in an implicit interactive transaction, as PostgreSQL does. Even a single
   statement could then get 40001.
2. Queue the calls, and start an interactive transaction only when a result is needed before the commit.

Option 2 is built. `BEGIN` only changes the status, so a block that arrives whole, `COMMIT` included, is
also one-shot. A row limit does not force execution either; only a second `Execute` of that portal does.

The cost is that messages after a queued call are handled before its outcome is known. Their responses
are buffered with the offsets at which the calls' responses belong, and a failure truncates the buffer.
`Parse` and `Close` have side effects that PostgreSQL would have skipped, so they are undone too.
Without that, a driver that prepares the statement again gets 42P05.

## Checks

The expected responses in `internal/frontend/pgwire/testdata/postgres_compatible.txt` also pass on PostgreSQL 15
(`TestScriptsOnPostgreSQL`). `BenchmarkPreparedQuery` measured 1.0 microseconds, 8 allocations and one
write for Bind, Describe, Execute and Sync, without the gateway and the kernel, on a shared EPYC VM.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Cursors

`DECLARE`, `FETCH`, `MOVE` and `CLOSE` work forward only. `SCROLL` and `BINARY` get 0A000, and so does `WITH HOLD` if the query
uses personal values or locks rows. A cursor, like a portal with a fetch size, computes its whole result at once and holds it at the gateway, so
it has the memory limit of a statement. Page through a larger table by its key. A `SELECT` gets 0A000 if it would write, or call
`nextval`, an advisory lock function or the like, in a cursor or for a row beyond the first fetch of a portal. So does the fetch of a row that the transaction has since modified, if it is selected `FOR UPDATE` under `LIMIT` or `OFFSET`, or in a subquery.

### Forms

| Form | Execution | Can get 40001 |
|---|---|---|
| Several statements in one query string, or pipelined up to one Sync | The same, as one transaction. This includes a whole `BEGIN` ... `COMMIT` block that is sent at once | No |
| Interactive: the client reads a result before it sends `COMMIT` | Runs on a snapshot and takes no locks. At `COMMIT` all its statements are sequenced and executed again | Yes |

A statement is retried if concurrent writes change which rows it needs. After five such attempts, or one over 4,096 rows, it *reserves* its rows and
ranges: later transactions that write there wait at their gateways until it has finished. After further attempts that extends to its partitions, and then to its
tables. Reads never wait for a reservation, which ends within a second if its gateway fails or is cut off.

An interactive transaction commits if each statement gives the result that the client saw, row counts
included. So this one does not conflict with concurrent changes of the balance:

```sql
BEGIN;
UPDATE riders SET balance = balance + 1 WHERE home = 'eu' AND id = 1;
COMMIT;
```

With `RETURNING balance`, or after a `SELECT` of the balance, it does. Put
logic on contended rows into a routine, or lock them. An interactive transaction also gets 40001 if DDL changes a table
that it has used, if any DDL follows an error of the schema, such as 42P01, that it has rolled back, if a personal value that it reads is erased, or if a statement would now make other calls of `setval`, of `set_config`, of `current_setting` or on advisory locks, or modify other rows of a table that an earlier cursor selected `FOR UPDATE`.

A transaction that is sent whole continues as an interactive one:

- once it holds 16,384 statements or 16 MiB, not counting the rows of a `COPY` that is its first query;
- at a Flush, unless the Sync follows and arrives with it;
- at a cursor, a query that is prepared or copied after DDL, or a `COPY FROM`, `DISCARD SEQUENCES` or newer session token after a query;
- at a `SET`, `SHOW`, `BEGIN` or other session statement after a query, if it may also call `set_config`. With DDL, any routine or default that has such a call counts;

`SAVEPOINT`, `RELEASE` and `ROLLBACK TO` work as in PostgreSQL, and make a transaction interactive. `COMMIT`
also verifies the results and errors of the statements that were rolled back. A `ROLLBACK TO` that would undo
`domicile.erase` gets 0A000 and ends the transaction's savepoints.

A `COPY FROM` whose rows arrive after its block's snapshot has expired takes a new one, on which the earlier statements run again. It gets 72000 if
one of their results or the catalog has changed, in mode `stale`, or if the block has used a savepoint, a cursor, DDL, a `global` write, an erasure, an advisory lock, `setval` or `set_config`, or has queried a personal value.

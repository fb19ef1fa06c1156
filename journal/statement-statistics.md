# Statement statistics, activity and `EXPLAIN ANALYZE`

## Problem

With a slow join, or 16 clients on one row, the console showed regional totals and "Healthy". The statistics had to cost under 2% of the
main job, hold no personal value, and cover a region, since a pool's connections are spread over its gateways.

## Decisions

| Question | Rejected (none was built) | Chosen |
|---|---|---|
| Where a statement's counters are | On the compiled statement: its cache evicts at random, and DDL replaces it. In each connection: 32,768 sessions times their statements | A table of its own. A prepared statement keeps a pointer, and a flag tells it of an eviction or a reset |
| Synchronization | Atomics: the minimum, the maximum and the sum of squares need three more loops | Four stripes of one cache line, each with a mutex |
| Texts of DDL and `DO`, which keep literals | Replacing each literal, which needs the C scanner for every execution | The text ends before the first quote or digit. The query ID hashes only that part, since a hash of a literal can be guessed |
| The time of a pipeline | An equal share, which blames the fast statements | Each statement's runs are timed, only if the request has several |
| Which table is contended | All tables of a conflicting footprint, which blames an insert-only table as much as the hot one. Asking the resolver, which sees no cross-border record | A direct-mapped cache of 8,192 key hashes with the end time of their last write. Overlap shows a conflict at one gateway; two conflicts in a row on one key show one between gateways |
| Views in a transaction that writes | 0A000: `INSERT INTO history SELECT * FROM pg_stat_statements` is how operators keep a history | The reading goes through the memo, like `current_setting`. Signals are refused there, because a reconnaissance may guess the row that selects the target |
| Times in `EXPLAIN ANALYZE` of a write | Returning the reconnaissance's text: its row counts are guesses | The replay counts the rows, and takes only the times from the memo |
| Instrumentation | A test in each operator | The finished plan's operators are wrapped. Chained lookups capture their inputs' functions, so they are rebuilt |

A statement that does not compile is not listed by its text: `SET name = "Ada Lovelace"` puts a personal value in an identifier.

The console's warnings are separate from its problems. A rolling restart waits for "healthy", and an application's 40001 must not stop it.
A missed purge deadline is remembered only in memory; `domicile.erasures` has the durable record.

## Cost

Commit 055517e8 was compared with a build whose hooks return at once, on three regions of three nodes, with
`domicile bench --riders 30000 --duration 22s --max-connections 1500`. Every run passed its invariants. The machine's other cores were heavily loaded.

| Server CPU for each transaction, in us | With statistics | Without | Difference |
|---|---|---|---|
| Alternating on 12 reserved cores, minutes apart, `--rate 2500` | 1,898, 1,910, 1,937 | 1,799, 1,783, 1,743 | +5.5%, +7.1%, +11.1% |
| Both at once on shared cores, `--rate 2000` | 1,489, 1,609, 1,882, 1,724 | 1,488, 1,627, 1,893, 1,715 | +0.1%, -1.1%, -0.6%, +0.5% |

The two methods disagree. In the CPU profiles of the alternating runs the hooks have 0.36% of the samples, and all of `pgwire`, which calls them, has 43.5 s with
them and 43.9 s without. Of the 10.7 s of difference, 8.7 s is in system calls, of which the hooks make none. That suggests the load of the machine, but the
sign was the same three times and the cause was not found. The limit of 2% still needs alternating runs on an idle machine.

Reading `pg_stat_statements` took 32 ms for 2,035 statements (a single run).

Commit `ab23eac0` has the build without hooks.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Statement texts

No view, and no page of the console, holds a literal, a parameter or a comment. Identifiers are shown, so do not build them from personal values.

| Statement | Text |
|---|---|
| A query | Each literal is replaced by `$n`. Texts that differ in letter case or in the length of a list are different statements |
| DDL, `DO` | It ends with `...` before its first literal |
| `COPY`, a cursor | The `SELECT` or `INSERT` that implements it. A large `COPY FROM` may count as several calls |
| One that fails before it has compiled | `<not compiled>`, since its identifiers may be values in the wrong quotes |
| `SET`, `BEGIN` and the like | Only the keyword, and only in `pg_stat_activity` |

### `pg_stat_statements`

It has a row for each role and text, with PostgreSQL's columns `userid`, `dbid`, `toplevel`, `queryid`, `query`, `calls`, `rows` and the five `..._exec_time`.

| Subject | Difference from PostgreSQL |
|---|---|
| `retries` | An added column: the attempts that the gateway has repeated because a concurrent write changed their keys, or because they reached the log late |
| Time | It includes the waits for other nodes and for the commit. The `COMMIT` of an interactive transaction is a row of its own, which gets the errors 40001 |
| Several statements in one request | Each gets the time of its own runs at the gateway, an equal share of the rest, and all retries |
| Routines | Their statements count toward the call. Deferred calls are not counted |
| Retention | A gateway keeps 2,048 statements, with 2,048 bytes of text each, in memory until it restarts. It evicts those that have recently taken the least time. The view has the region's top 5,000 |

`pg_stat_statements_reset([userid [, dbid [, queryid]]])` needs a superuser.

### `pg_stat_activity`

It has PostgreSQL 15's columns. A `pid` is unique in its region, and `pg_backend_pid()` returns the session's own. `wait_event` is `ClientRead` or NULL, and
`leader_pid`, `client_hostname`, `backend_xid` and `backend_xmin` are NULL.

`pg_cancel_backend(pid)` ends a session's statement with 57014, and `pg_terminate_backend(pid [, timeout])` ends the session with 57P01. A write that is already
sequenced still commits. Both get 55R01 if the session's node does not answer. Like `pg_stat_statements_reset`, they get 0A000 in a transaction that writes.

| To | A role needs |
|---|---|
| See the statements and the state of another role | Membership of that role, of `pg_read_all_stats` or of `pg_monitor` |
| Cancel or terminate its sessions | Membership of that role or of `pg_signal_backend`. Only a superuser can signal a superuser |

### `EXPLAIN ANALYZE`

It runs the statement, writes included, and adds times, rows and loops to the plan. The options `TIMING` and `SUMMARY` work. `BUFFERS` and formats other than text get 0A000.

```
=> EXPLAIN (ANALYZE, TIMING off, SUMMARY off) DELETE FROM trips WHERE fare > 3;
 Delete on trips (actual rows=0 loops=1)
   ->  Index Scan using trips_pkey on trips in every home (actual rows=7 loops=1)
 ...
```

A scan's `rows` are those that pass its conditions. The times are those of the gateway, which fetches the rows itself even if it would otherwise forward the statement.
For a write they are those of the reconnaissance, without the commit. The lookup of a one-row `UPDATE` or `DELETE` has no figures of its own.

### Contended tables

The console counts an attempt to write against a table if another session of the same gateway wrote one of its rows or index entries meanwhile, or if two
consecutive writers of that row at one gateway both met a conflict within a second. It is an estimate: it checks the first 64 keys of a transaction, and misses
a row that one gateway only reads while another writes it. Bounded adds count too, although they do not wait for each other.

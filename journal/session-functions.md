# Sequences, advisory locks and savepoints

## Problem

`nextval`, `pg_advisory_lock` and `pg_sleep` have effects outside their transaction, which 18 replicas must
not repeat, and which a dry run that starts again must not repeat either.

All three run at the gateway and reach replay through the memo of personal computations, keyed by their
number in the transaction. A session-level copy of the results covers the attempts that have no memo. A
transaction without them pays nothing. The alternatives below were rejected on paper, not measured.

## Sequences

| Option | Why not |
|---|---|
| A counter row in the inserting transaction | The new key depends on a hot row, so concurrent inserts leave their footprints. A rollback would reuse values |
| Time and node bits | Does not fit `integer`, and sysbench needs 1 to N |
| Region r draws r, r + R, r + 2R | One session sees 1, 4, 7 |
| Blocks from the global log | A cut-off region runs out |
| **Fixed ranges owned in turn, one counter in each region** | Chosen. The cost is that a region can draw only its share |

A gateway reserves one value at a time, which is a second local commit, and doubles that only after eight
reservations in quick succession. With a fixed cache, three inserts through a connection pool would have
skipped values. An insert of 20,000 rows with a `serial` key took 0.66 s on a loaded machine.

Counters are named by a hash that includes the transaction's start time, not by the relation ID: a rolled-back
`CREATE TABLE` gives its ID back but not its draws. `setval` is a global row outside the catalog, since a
migration that calls it would otherwise conflict with itself.

## Advisory locks

A lock in the global log would open an era for each call, and one in a region would exclude only that
region. It is a row of home `world`: 0.18 s to take and 0.18 s to release from eu among three regions. No
failure detector can tell a dead gateway from a cut-off one, so a hold is a lease, and its session stops
working 6 s before others may take it. This is the one use of clocks for safety.

Taking a lock raises the session token, and a transaction that has read nothing moves to a new snapshot.
Otherwise `BEGIN; lock; read; write` would get 40001 whenever it had to wait.

## Savepoints and EXCEPTION

Dropping rolled-back statements from the program is simpler, but the client has seen their results: "the
insert failed, so the seat is taken" must hold at the commit. They stay, with a digest of their error.

An overlay of buffered writes would turn bounded adds into writes and hide a probe's writes from the
footprint. An undo log over the existing store has neither fault, and needs no change in the shards.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Settings

`SHOW ALL` lists the settings. A value whose behavior is not implemented, such as `DateStyle = German` or another
`search_path`, gets 0A000. So do PostgreSQL's other settings and custom ones, such as `app.user_id`. `work_mem`, the planner's costs and
its common `enable_*` settings are accepted, and have no effect. `IntervalStyle` may be `postgres` or `iso_8601`.

| Statement or function | Behavior |
|---|---|
| `SET [LOCAL]`, `RESET [ALL]`, `DEALLOCATE [ALL]`, `CLOSE ALL`, `UNLISTEN` | As in PostgreSQL |
| `set_config` | Not for `role`, `transaction_read_only` and the `domicile` settings. A new `statement_timeout` applies from the client's next request on. F951 and F948 describe time zones and `EXCEPTION` handlers |
| `LISTEN`, `NOTIFY`, SQL's `PREPARE` and `EXECUTE`, `LOCK` | 0A000. Prepared statements of the protocol work. As in PostgreSQL, they get 0A000 if DDL changes their result, but the unnamed one omits columns that are added before its first result |

### Advisory locks

`pg_advisory_lock`, `pg_advisory_xact_lock`, their `try` and `shared` forms, `pg_advisory_unlock` and
`pg_advisory_unlock_all` exclude the sessions of all regions. A session that takes a lock reads everything that
the previous holder wrote, unless its transaction has already read a row. If that includes DDL, a transaction that has written or set a savepoint gets 40001.
One whose earlier query of the catalog would now have another result, or whose earlier statement used a changed definition, gets it at its next read.

| Subject | Behavior |
|---|---|
| Waiting | Ends at `lock_timeout` or `statement_timeout`. Waiters are not queued. After about 1 s, one session of a deadlock gets 40P01 |
| Unlocking | Takes effect when the request ends, so after the commit of statements that were sent together. Before a wait it takes effect at once, unless the lock is from an earlier request and the transaction is not interactive and has read a row |
| Unlocking after `setval` | The next holder sees the `setval`. So a transaction that is sent whole and has read a row keeps the lock during `pg_sleep`, and starts again after a wait for another lock, which skips the values that it has drawn. So does one with DDL |
| The connection closes | Its locks are released at once |
| A write gets 40003 | The session's locks pass to no other session until its outcome is known, or they expire |
| `ROLLBACK TO` | Keeps a transaction's locks until it ends |
| Limit | 1,024 locks a session (54000) |

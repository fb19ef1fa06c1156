# Row locks for transaction blocks

## Problem

`FOR UPDATE` took no lock. Four threads in Rails's `with_lock` got 40001 in 60 of 100 blocks, where PostgreSQL gives none, and job libraries could not use `SKIP LOCKED`.

## Decision

The locks only order the blocks. The commit still compares every result at its position, so they can be soft state. The alternatives were rejected on paper.

| Option | Why not |
|---|---|
| Rows in the log, as for advisory locks | Two more commits for each block, in all regions |
| A table at each row's owner | A deadlock then spans nodes, and each owner needs a failover rule |
| **One table at the leader of the region's log** | Chosen. Every gateway already knows that node, and one graph finds each deadlock at once. The cost is load on that node |
| A message for each change of a lock | It needs acknowledgements, renewals and a recovery at a new leader. Repeating the whole list does all three, at a cost that is quadratic in a block's locking statements |
| Locking inside the executor, row by row | A round trip for each row, and a wait in the middle of a plan whose snapshot is about to change |
| Advancing the snapshot after every lock | It repeats all earlier statements even without contention, and gives read-only blocks new conflicts |

So a statement runs, reports what it selected, and acquires that in one round trip. The answer has the last commit of an earlier holder. Only if that is above the snapshot do all statements run again.
The row's own version would not do: `with_lock` often guards other rows, and leaves the locked one unchanged.

`SKIP LOCKED` is an input of the call, like an argument. A memo entry for each candidate row would have made every auto-commit queue consumer stale once its head moved. Since the list is known before the
statement runs, its filter precedes the sort, which keeps its limit.

The repetition replaces the undo log of the savepoints. A saved state from before it would have restored the old log over the new writes, which I noticed while writing it, so the transaction now holds that state.

`TestRowLocks` runs 40 contended blocks in each of eight forms through four gateways, and none gets 40001.

The tester found that a waiter returned a value that was erased during its wait, if the holder rolled back. A statement that uses personal values now runs again after any wait.

## Timing

These are single 3 s runs of `pgbench`, on one region of nine nodes with 12 cores to itself. Each block locks one row, and updates or deletes it. None failed.

| Block | Clients | Blocks a second |
|---|---|---|
| One of 20,000 rows | 1; 32 | 98; 2,186 |
| The same row | 4; 64 | 99; 98, which is one for each commit latency |
| The first job that `SKIP LOCKED` finds | 4; 32 | 285; 214 |

Selecting 20,000 rows `FOR UPDATE` took 38 ms, and a block of 3,000 locking statements 4.7 s. `SKIP LOCKED` does not scale, probably because all workers that lost one row then ask for the same next one.
A request with several candidates, of which the table grants the first free ones, is untried.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Row locks

| Subject | Behavior |
|---|---|
| Scope | Only rows of the gateway's home are locked. Plain writes and transactions that are sent whole neither take locks nor wait, so they can still give a holder 40001. A transaction that can no longer write, as after a sort on a personal value, takes none either |
| Cost | One round trip within the region, after the statement has run. A statement that had to wait runs again, as do the earlier ones |
| Waiting | Only a holder blocks a request. Waiters are served in order, until `lock_timeout` or `statement_timeout`. The one that would close a cycle gets 40P01. A cycle through an advisory lock is [found after 1 s](bugs/bug-f945-row-and-advisory-deadlock.md) |
| `NOWAIT`, `SKIP LOCKED` | 55P03; the locked rows are omitted |
| Faults | The leader of the region's log holds the locks in memory. A new one [restores them](bugs/bug-f710-leader-change-loses-row-locks.md). If it or a gateway is silent for 1.5 s, two transactions may hold one lock. One of them can then get 40001, as without locks |
| The snapshot stays | In mode `stale`, after any session's DDL, and once the transaction has used a cursor, erased a subject or written a `global` table. A conflict then gives 40001 |
| Limit | A transaction locks its first 4,096 rows, and selects further ones without a lock |

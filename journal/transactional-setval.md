# Committing setval with its transaction

## Problem

A `setval` changes a row of the global log, and its transaction commits in a home's log. Both orders had failed
([F024](bugs/bug-f024-effects-after-failure.md)). After the commit, a crash lost the call. Before the commit, other sessions saw calls of attempts
that were then discarded. Undoing those took retained counters, a second dry run and a reservation of rows, and still left cases open.

## Options

The alternatives were rejected on paper, not measured.

| Option | Why not |
|---|---|
| Never retry past a published call, and return 40001 | A transaction that is sent whole must not get 40001 |
| Stage the transaction like a schema change | It locks its tables for two global writes, and only one stage runs at a time |
| A global intent before the commit, and a decision row in the home | Each attempt needs a global write, and abandoned intents need collecting |
| Only reservations check the queue | Built first, since it adds no read to a draw. See F490 and F494 below |
| **The homed record queues the call, and the region publishes the queue** | Chosen. A request reads the queues before its first draw |

## Design

- The call stays in the session's `effectBuffer`. The record ends with an internal call that publishes it (global) or queues it (homed). A replay that has
  made fewer function calls than its dry run is a stale guess there.
- Each queued call has a serial number, so any number of gateways may publish it: its own before it answers, one whose draw needs it, or the sweep each second.
- A draw skips past a queued forward call by itself, so inserts do not wait for its publication.
- Draws after a buffered forward call must not collide with those of other sessions, and must not move the counter. They reserve an interval ahead of it, which the counter later
  skips. A discarded attempt thus leaves only a gap, like any draw. Draws after a backward call need no reservation, since no other session has the new counter yet.
- A request that commits no record publishes the calls of its final execution, so an error or `ROLLBACK` undoes nothing, as in PostgreSQL.

## What failed

A reservation that had published the queue was repeated with the floor from before it, and drew 501 after `setval(7)`. The test that kills the gateway found that.

An independent test then compared the design with PostgreSQL 15 and with 74db538 on real processes, and found six regressions:

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| F490 | A client read the rows of a load, its status or a resend's 23505, and drew 101 after `setval(1000500000)`. No fault was needed | Reserved values and other regions ignored the queue | Draws read the zone's replicas of all queues. A status query and a resend publish first |
| F491 | `setval(10)` at a counter of 0 made concurrent draws of 11 to 20 repeat | The interval of a discarded `setval(100000)` counted as drawn, so the call looked backward | Only intervals up to the committed floor count |
| F492 | 40P01, also for a session that called no `setval` | A lock was kept past its unlock | A call that depends on no row is published before the wait. Any other attempt releases the lock, waits and starts again with new draws |
| F493 | In one session, `nextval` after `setval(n)` was not `n + 1` | Intervals skipped the gateway's own reserved values, and a second call or an error abandoned them | They take those values and pass on their remainder |
| F494 | A cut-off region got 55P03 for each draw | A cross-border transaction in doubt had written the counter's row | The queue has its own row, which no reservation uses. `salvage` applies it too |
| F495 | A restored cluster drew 99,402 although a newer backup held 108,301 | The restored queue restarted the counter that the restore had advanced | With a newer backup, restored calls only skip values |

F490's first fix gave 40003 to every resend in a region with a `setval` in doubt. The scan now passes over such a writer, whose rows no client can have read.

## Costs

- The first draw of a request from a sequence reads one row for each region, in parallel and within the zone. Its time was not measured.
- A resend that gets 23505 scans the region's queues.
- A client can read the rows in one region, and then draw in another whose replica lacks the transaction. With the reader's token, the draw waits for the other regions' logs (F933).
  It does not follow the call if that log is over 1.5 s behind, since it would otherwise fail in every cut. Only the rejected global intent avoids both, at a second global write for each attempt.
- `pg_sleep` after a read, and a wait in a transaction with DDL, still keep a lock that was unlocked after a `setval`. So does the count of 1,024 locks.
- A new column that draws from a sequence after a `setval` in the same query string is filled inside the transaction, within its limits.
- The old routines stay, since logged programs of version 3 call them.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Sequences

`serial`, `bigserial`, `smallserial` and identity columns draw from a sequence, as do `nextval`, `currval` and
`lastval`. A draw waits for no other region, and works in a cut-off one.

| Subject | Behavior |
|---|---|
| Capacity | A region gets 2200H once it has drawn its share: about a sixth of the values with six regions |
| Gaps and order | A gateway that draws rapidly reserves up to 4,096 values at once, as with PostgreSQL's `CACHE`. Values from different gateways are then out of order, and a restart skips some |
| `setval` | The caller's region continues with the first of its own values after the given one. Other regions skip to theirs, and repeat values only if it is not past the sequence's last restart, as in `setval(s, 1, false)`. To skip values, call `setval(s, nextval(s) + n)` in one statement: a value from an earlier draw can rewind the caller's region |
| When `setval` takes effect | The session's own draws follow it at once. Other sessions see it when its request ends, and never see a call of an attempt that the gateway has retried. In a transaction that is sent whole it commits together with the rows. As in PostgreSQL, neither `ROLLBACK` nor a later error such as a unique violation undoes it. A timeout or a refusal of the request may discard it |
| Cost of `setval` | It is a write to the global log, so a cut-off region gets 55R01. A draw in another region follows it once that region's copy of the rows has its transaction, and is sure to with the session token of its answer, its status or its resend |
| `setval` and faults | After 40003 it may take effect until the status is final, even if that is `aborted`. If the gateway fails or is cut off just after the commit, its region writes the call to the global log as soon as it can. Until then its status is `pending` and a resend gets 40003. A draw waits too, or gets 55R01, if the call rewinds its region or moves the sequence by a fraction of its increment |

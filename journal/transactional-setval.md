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
| Every draw reads a row of pending calls | It adds a read to each insert with a `serial` key |
| **The homed record queues the call, and the region publishes the queue** | Chosen. Reservations already write the region's counter, so they can check the queue in the same transaction |

## Design

- The call stays in the session's `effectBuffer`. The record ends with an internal call that publishes it (global) or queues it (homed). A replay that has
  made fewer function calls than its dry run is a stale guess there.
- Each queued call has a serial number, so any number of gateways may publish it: its own before it answers, one whose reservation finds it, or the sweep each second.
- A forward call also advances the region's counter at the commit, so inserts do not wait for its publication.
- Draws after a buffered forward call must not collide with those of other sessions, and must not move the counter. They reserve an interval ahead of it, which the counter later
  skips. A discarded attempt thus leaves only a gap, like any draw. Draws after a backward call need no reservation, since no other session has the new counter yet.
- A request that commits no record publishes the calls of its final execution, so an error or `ROLLBACK` undoes nothing, as in PostgreSQL.

## What failed

A reservation that had published the queue was repeated with the floor from before it, and drew 501 after `setval(7)`. The test that kills the gateway found that.

## Costs

- Between the commit and the publication, other regions and values that a gateway has already reserved do not follow the call. Normally the client has no answer yet. After a fault, `transaction_status`
  or a resend can report the commit first.
- A request that has called `setval` releases no lock before a wait, so it can get 40P01 where PostgreSQL does not.
- A new column that draws from a sequence after a `setval` in the same query string is filled inside the transaction, within its limits.
- The old routines stay, since logged programs of version 3 call them.

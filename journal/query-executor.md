# The query executor: closures over registers, planned by rules

## Problem

Every write statement runs on 18 replicas, so a point statement must cost about a microsecond, and all
replicas must build the same plan: the plan decides the footprint, the step count and the order of rows.

## Options

None of the alternatives below was built, so there are no numbers for them.

| Option | Why not |
|---|---|
| Pull iterators | `kv.Store.Scan` pushes rows to a callback. Pulling needs a buffer or a coroutine, and a buffer puts unread rows into the footprint. |
| Rows as slices passed between operators | Joins copy rows, and correlated subqueries need a second way to pass values. |
| Costs from statistics | Statistics differ between replicas. Putting them in the catalog would cost an era for each update. |

## Choice

A statement has one array of registers. An operator sets its registers and calls the next. A correlated
subquery, a lateral item and the inner side of an index join all just read registers, so they are one
mechanism. A group keeps its first row, so expressions after GROUP BY need no rewriting.

Access paths and join order come from a fixed score (`access.go`, `join_order.go`). Equalities are
propagated through joins mainly for the home column: without that, a hash join reads every region, and a
local write becomes a cross-border one.

A write reads all its rows first. Only when reads can follow writes (a subquery in RETURNING or ON CONFLICT,
or a routine that writes) does the statement wrap the store in a snapshot that keeps the replaced rows.

## Measurements

`go test -bench Run ./internal/sql/plan`, one run on a shared 32-core machine that was running other
builds, including the in-memory test store:

| Statement | ns | Allocations |
|---|---|---|
| Point select | 752 | 4 |
| Range select, LIMIT 10 | 2,606 | 13 |
| Point update of a row with four personal columns | 2,390 | 7 |
| Bounded add with a guard and a CHECK | 1,064 | 6 |
| Sum of 1,000 rows with a filter | 142,056 | 13 |

In the replay of `request_trip` and `complete_trip`, 29% of allocations were `value.NewReference`: an UPDATE
decoded and re-encoded the columns that it did not assign. It now copies those fields as bytes (`replay-cost.md`).

## Checks and wrong guesses

The package compares a list of statements, and random ones, with PostgreSQL 15. Seeds 2 to 7 with 15,000
statements each, once with literals and once with parameters, showed no difference.

Reading the code found four mistakes that the generator could not have: a sorted scan was accepted although
ORDER BY also named a set-returning target; `id::numeric(2, -1)` was taken for a plain widening and used as a
key; an explicit narrowing cast was dropped from a bounded add; and the snapshot left out personal indexes.

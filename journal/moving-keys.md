# Keys that concurrent transactions move

## Problem

The first run of a schema of TPC-C's shape showed the weak point of footprints from a dry run. A new order takes its ID from the
district's counter, so each concurrent order invalidates the guess of the next. Only the third attempt was widened. With 10%
cross-border transactions one gateway counted 321 stale guesses for 756 local commits, and 60 for 75 cross-border ones.

A delivery takes the oldest order of ten districts. Its widening took the prefix that a moved key shares with *all* guesses in its
table, which is the warehouse, so the third attempt made every copy scan most of that warehouse's order lines.

## Steps

Counts are from one gateway of two regions with two warehouses each, at 600 a second with 10% cross-border. The machine was shared,
so the steps have counts and profiles of their own, but no timings.

| Step | Effect by itself |
|---|---|
| Recognize a counter from two guesses, declare a window of its next values, and remember that for the statement. Widen around the nearest guess only | Stale guesses 381 to 8. At 2,500 a second it still collapsed, with 63% of the node's CPU in `gatherSpans` |
| Look ahead: run the program several times on its own writes, and declare the keys of all runs | Stale guesses 8 to 4. `gatherSpans` 26%, still collapsing |
| Let three retries of a statement on a partition run at a time | `gatherSpans` 9% |
| Index pending span writers by relation | Not measured alone. Counter windows make span writers common, and each key of each transaction scanned all of them |

All together, on six regions with one warehouse each and an idle 32-core machine, three runs of 8 s in turn:

| | Before (`a73533f`) | After (`f0e7e02`) |
|---|---|---|
| 800 a second, 10% cross-border: local p99, ms | 473, 476, 473 | 169, 170, 173 |
| The same: cross-border p99, ms | 1,011, 1,017, 1,002 | 340, 339, 342 |
| 2,400 a second offered, none cross-border: completed a second | 1,034, 1,251, 1,181 | 2,391, 2,396, 2,394 |
| The same: local p50 / p99, ms | 5,505 / 11,010, 3,867 / 10,355, 4,227 / 10,617 | 14 / 79, 12 / 62, 16 / 103 |
| The same: CPU for a transaction, µs | 21,268, 17,353, 18,834 | 6,625, 6,518, 7,122 |

## Wrong guesses

- I expected the counter to be the whole problem. Deliveries are 4% of the mix and caused the collapse.
- A window does not help a delivery, because the customer of the next order is a random key. Only running the program finds it.
- A lookahead alone is quadratic: n waiting consumers each cover n runs, and the delay raises n.

## Rejected

- Always widening a statement that has once been stale. A span costs a seek in storage on each of 18 copies, so a hint lapses after
  512 local transactions and is learned again at the price of one retry.
- An open-ended range instead of a window. It is free above a counter, but reads the whole queue for a consumer.

## What remains

- A local transaction that reads a row behind a pending cross-border one waits for it, about one round trip to the nearest region.
  Every TPC-C write reads its warehouse, so with 10% cross-border the local median is 98 ms. Only tracking columns would avoid that.
- A scan for the head of a queue passes the keys deleted in the last 20 s, and each run of a lookahead repeats it (11% of a node's
  CPU in the last profile). Caching the pages of a lookahead would remove the repetition.
- A counter that is itself the partition column gets no window, since that range would involve every node of the zone.

## Hints only under contention

A driver that moves to the next cell moves one integer of an index key, which looks exactly like a counter. One such stale guess widened the next 512
local runs of the statement, and every cross-border run after them. Excluding index keys would have lost the counters that only a unique index holds.
A hint now applies to other transactions only if the statement was stale twice within 32 unhinted attempts, and lapses for cross-border ones after 4,096.
This was not timed alone. With all other changes, local p99 at 5,000 a second is 18 to 22 ms, and order entry is unchanged (p99 12 to 14 ms against 13 to 14).

# Scans over deleted keys

## Problem

A queue's pop took 1.6 s after 300,000 deletes. A deleted key stays listed until its generation is collected, so each pop paged through
all of them, in reconnaissance and again in replay. After that, Pebble's tombstones lie in the way until a compaction.

## Design

A page that begins with deleted keys records their span and its newest deletion. A later scan at or above that position starts behind the span. A write
or a placeholder splits it. Recording at each write would spare the first scan too, but needs the key order, for which writes do not pay. In storage, one page of the
[range cache](range-cache.md) covers any number of tombstones.

## Measurements

`go test ./internal/test/e2e -run '^$' -bench QueuePop -benchtime 1x` pops for 30 s. The machine was shared, with a load average above 100. Times are ms.

| | Mean | Longest | Server CPU a pop, idle cost included |
|---|---|---|---|
| The range cache, with spans gathered on the executor's goroutine; one run | 26.7 | 1,757 | 42.6 |
| With long spans gathered by jobs | 13.9, 10.9, 14.6 | 408, 302, 418 | 18.6, 20.4, 21.0 |
| **With deleted spans too**, in turn with the row above, and one earlier run | 6.7, 8.5, 8.3; 10.4 | 170, 449, 324; 374 | 15.2, 13.9, 15.5; 16.5 |

The longest pop did not change. The first scan still passes every deleted key once, and so does the first read near their tombstones.

## The first pop

Both passes now happen before a client needs them. A write notes runs of ascending deletions, and every 100 ms a goroutine scans the long ones, which records their spans.
A checkpoint fills the range cache over each long run of its tombstones.

With 300,000 deletes and 27 s of pops, the longest took 335 ms before and 43 after, in one simultaneous pair of runs on 8 cores of a shared machine. A second run after
gave 45. In both, the longest was no longer the first, which took 38 and 25 ms. The cost is one more scan of each bulk deletion on every node.
Deletions in random key order are still left to the first scan.

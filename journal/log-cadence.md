# When logs append

## Problem

18 idle nodes used 4 cores and made 57,000 context switches a second, at about 70 µs each with their work. Half of the
profile was Go's scheduler waking and parking threads, 12% was `fdatasync` at 215 µs a call, and only 15% was the logs'
own code. So the cost is the number of events. An append is about six messages and three syncs in a region, and each
of its six logs appended on its own schedule, up to 250 times a second.

## Changes

| Change | Why it is safe for latency |
|---|---|
| A region's log and its mirrors are led by one node and append at multiples of 5 ms, so they share messages and syncs | A mirror waits 2.5 ms more on average |
| A home sends each batch at once only to its nearest region, and to the others every 20 ms | A cross-border commit waits for the nearest region's certificate. The other homes' logs arrive half a round trip before its limit |
| A log with no record or reader for 2 s seals every 50 ms instead of 10 | The next record is sealed at once |
| Heartbeats and the node's tickers fire at multiples of their intervals | |

They were measured together: `929f674` against `8239868`, 18 nodes, 60,000 riders, 5,000 transactions a second, three
runs each in turn. The first two act only under load and the last two mostly when idle.

| | Before | After |
|---|---|---|
| Server µs for a transaction and its reads | 2,983, 2,921, 2,933 | 2,535, 2,603, 2,538 |
| Cores of an idle cluster | 2.76, 2.66, 2.50 | 1.51, 1.60, 1.43 |
| Local p50, ms | 11.8, 11.2, 10.6 | 10.3, 10.6, 9.7 |
| Cross-border p50, ms | 259, 257, 256 | 255, 256, 252 |

I expected the added waits to raise the medians by a few milliseconds. They fell, because threads wait less for a core.

## What failed before

Mirrors already limited themselves to one append in each 5 ms, but appended on arrival, and five homes' batches arrive
at five different times. An earlier try at a grid for the mirrors alone showed no gain (3,913 against 3,959 µs): the
machine was saturated then, and the saving went into smaller batches of reads.

## Left

An idle node still writes about 500 times a second: heartbeats of the two groups that span the regions, and five kinds
of probe that each run on their own timer. One probe for each pair of nodes could serve them all.
[Wake-ups](log-wakeups.md) continues from here.

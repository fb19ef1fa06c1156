# Reads: batched sockets and read index rounds

## Problem

At 5,000 transactions a second on 18 nodes, reads had a p99 of 23 to 30 ms against a limit of 10. Each request woke a
thread, and each read in mode `fresh` waited for a read index round that passed through five goroutines.

All figures are from a 32-core EPYC VM that ran nothing else, with 8 to 10 s windows. Runs of one build differ by up to
10% in CPU and 50% in p99, so a single run shows only large effects.

## A round trip is necessary

A gateway that answers from what it knew before the request arrived cannot tell a quiet region from one that has cut
it off and goes on acknowledging. Only a lease avoids the round trip, and a lease makes a right answer depend on a
clock's rate (I3). Letting writes wait for every gateway would make one dead node stop the region. So the round trip
stays, and the work went into sharing it. Carrying it on Raft's messages was rejected without a measurement: most
gateways of a large cluster hold no replica, and an idle log sends too rarely.

## Changes

| Change | Before | After | Runs |
|---|---|---|---|
| `netbatch`: one harvest of all sockets and one round per 2 ms; rounds answered on the receiving goroutine; no exclusive lock for parking a read or submitting a record | 3,330 to 3,335 µs for a transaction; read p99 23 to 30 ms | 3,194 to 3,327 µs; 19 to 29 ms | 3 each, which include a new personal store |
| Overlapping rounds | p99 of the wait for an index 6.8 and 6.5 ms | 6.9 and 4.4 ms | 2 each: not established |
| The generator reads replies through `netbatch` | 1.97 to 2.12 cores | 1.58 to 1.65 cores | 3 each |
| A link's writer yields before it sends reads or replies (one region, 9 nodes, 10,000 a second) | 1,617 µs; read p99 13.7 ms | 1,498 µs; 10.3 ms | 1 each |
| Templates for statements with literals | 90 µs in the parser | 1.4 µs | `BenchmarkParseWithLiterals`, on a busy machine |
| That yield, and serving up to 8 reads of other nodes before their replies are sent (same cluster) | 1,503 to 1,608 µs; read p99 12 to 18 ms | 1,420 to 1,488 µs; 12 to 14 ms | 3 each, which include the next two rows |
| Prefetching the rows of an index scan (20 rows, 3 nodes a zone) | 1,361 to 1,528 µs | 636 to 695 µs | 3 each |
| Asking all nodes for a scan's first page together (100 rows) | 855 to 913 µs | 761 to 885 µs | 3 each |
| The loader runs 16 rider inserts at once instead of 4 (100,000 riders, one region, 9 nodes) | 36 s | 20 s | 1 each |

The poller reads the bytes itself, and then takes a *mark*: the number of the newest round. Any later round is valid
for all of those requests, whenever their goroutines run. Without the mark, the first goroutine would start a round
that is too old for all the others. Only the first statement after new input may use the mark, since a pipelined read
must see the erasure that precedes it.

A fixed delay would limit a closed-loop client to 500 requests a second. So a socket whose requests usually follow the
previous reply within 4 ms is not delayed, nor is any request that follows an idle interval.

## Wrong guesses

- **Wake-ups for client requests are the largest cost.** Batching them gained 2%. With an interval of 0.1, 2 and 4 ms a
  transaction cost 3,461, 3,278 to 3,361, and 3,345 µs. At 1,500 transactions a second the cluster still used 12.8
  cores, against 16.4 at 5,000: most of the CPU was the fixed cost of the logs.
- **Fewer threads would keep a batch in one core's cache.** One thread a node gave 2,346 µs but a read p99 of 320 ms,
  because the network is not polled while the executor runs. Two gave 2,888 µs and 78 ms, and 39 ms when pinned.
- **The kernel's time slices cause the tail.** Slices of 0.3 ms, with or without `SCHED_BATCH`, changed nothing beyond
  the noise. Neither did eight threads. Without the timer slack, context switches rose by half.
- **The generator would gain from sending on a grid of 0.4 ms, with fewer threads.** It went from 2.95 to 3.12 cores to
  2.88 to 2.97 at 85,000 operations a second, and added 0.27 ms to every latency, so this was dropped. A third of its
  time is `sendto`.
- **Loading is bound by replay alone.** In one region it was bound by the latency of four concurrent inserts of 25 riders.

## What a read costs now

On the busiest node, at 3,750 reads a second, a read costs about 95 µs against a budget of 25:

| Part | µs |
|---|---|
| Pebble and the personal store; 20% of reads are scans, and most point reads miss the cache | 27 |
| Gateway and SQL, of which allocation is about 6 | 22 |
| The `sendto` of the reply | 17 |
| Protocol and the poller | 16 |
| Read index messages and scheduling, estimated | 13 |

The profile is flat: a batch has about eight reads on up to four threads, so nearly every access misses the cache. What
would close more of the gap:

- Running a batch on one thread, with the connections as coroutines. Every blocking call would then need a hand-off.
- A store with one lookup for a point read or a short scan.
- With several nodes a zone, letting a row's owner wait for the read index, so that the two round trips overlap.
  Reconnaissance still reads one row at a time: about 2.3 reads a transaction in the reference workload.
- Reading storage outside the executor's lock. That matters once reads wait for a disk.
- Reading below a pending cross-border version. With 20 riders for each transaction a second, 0.4% of reads wait 80 ms
  for one, which sets the p99.9.

# The request path's profile

**The target of 570 µs on nine nodes is missed.** The first profiles are single 8 s runs of one region of nine nodes with 100,000 riders, under `perf`, on 12 Xeon cores that also ran the
generator and the link proxy. The build was `4cd5c8e7` with the fix of F640. No operation failed, but the verify phase did not run.

| Transactions a second | Server cores | µs for one | Local p99, ms | Read p99, ms |
|---|---|---|---|---|
| 7,000 | 5.69 | 812 | 15 | 7 |
| 14,000 | 7.27 | 518 | 37 | 17 |

Both served all reads. Twice the load took 28% more CPU time, so most of the cost belongs to a pass or a wake-up, and not to a request. At the higher
rate no serial stage was over 26% busy, and the report named the machine's CPU. I infer that the reads lost at 30,000 a second on 32 cores have that cause too,
with `--max-connections 6000` turning latency into lost throughput. That was not reproduced.

| Part at 7,000 a second, of 779 sampled µs | µs |
|---|---|
| The write at its gateway. The dry run is 81, with about 22 of previews; the write set 25; allocation, in all parts, 22 | 161 |
| Sending to peers; receiving from them | about 64; 46 |
| Reads at their owners, of which scans are 51 | 97 |
| Go's scheduler and monitor | 66 |
| Replies to reads; beginning reads | 52; 29 |
| The executor's turns | 50 |
| Polling, of which the watchdog's timer is 8 | 48 |

## On separate machines

A profile of `25b616ad` on 18 machines of 8 cores, at 60,000 transactions a second with TLS, showed two costs that one machine had hidden. Both grow with the overload that they cause.

| Part | Share of the profile | Cause |
|---|---|---|
| Readers that spin for a home's latch | 3.8% | Each spun for its full time, even behind a holder that was not running |
| Adding workers, the loop's mutex, and growing new stacks | About 3.5% | The number of workers followed the backlog without a bound, and only 16 idle ones are kept |

## Changes

The shared machine's runs of one build differed by up to 18%, so only the first row is a measured gain in CPU time. The others have counts, or no measurement.

| Change | Measure | Before | After |
|---|---|---|---|
| Unnamed statements and simple queries are staged. The owner refuses an outdated plan, so `Parse` no longer waits for the era | Sampled µs for an unnamed point read | 58.6, 54.6, 56.6 | 51.9, 44.8, 45.8 |
| | The same for a simple query | 58.2, 49.3, 49.8 | 45.6, 48.6, 45.2 |
| At most four workers for each processor; no spinning once another waiter has parked | Not measured under overload | | |
| The watchdog runs on during short waits | Its sampled µs, one run each | 5.2 | 2.3 |
| Row reads share the writes of the statements of their pass | Peer writes for a transaction, one run each | 8.16 | 7.91 |
| Short lists instead of maps, and fewer copies, in a write | Allocations for a transaction and its reads, on all nodes | 298 | 281 |
| Another node's point reads of cached storage run on the loop | Server µs at 6,000 a second | 888, 1,001, 849 | 887, 879, 821 |
| | Thousands of context switches in 5 s | 277, 202, 284 | 249, 246, 288 |
| A varint of up to eight bytes is decoded without a loop | Sampled µs of `GetUint`, one run each | 12.2 | 12.9 |

The point reads came from `pgbench`, 30,000 a second through three of nine gateways, and that build had all changes of the table. The one pair of whole runs at 8,000 a second, without the last but one change,
cost 791 µs before and 854 after. Every part of the second was slower, unchanged ones too. `TestAllocationsOfWrites` bounds a write's allocations.

Three alternating runs on 12 nodes in two regions, with windows of 3 s, show no cost for the contended workloads. The host withheld 2.1 cores in the last run of `tpcc`.

| Workload, a second | Server µs before | After |
|---|---|---|
| `hot-account`, 5,000 | 642, 636, 647 | 569, 622, 619 |
| `transfers --zipf 1.1`, 5,000 | 1,016, 850, 863 | 781, 845, 834 |
| `ledger`, 2,000 | 1,555, 1,524, 1,480 | 1,429, 1,552, 1,510 |
| `tpcc`, 400 | 5,545, 5,859, 5,634 | 5,159, 5,884, 7,745 |

## Wrong guesses

- **Fewer allocations would show in the write's time.** They did not. The same code took 100 µs on busy cores and 140 to 160 on partly idle ones, so I infer that cold caches dominate.
- **Varints cost what the profile says.** The samples did not move, so they are probably the first touch of a row.
- **Huge pages were missing for the code or the heap.** Both have them.

## What remains

With the [confirmation of rows](read-confirmation.md), a transaction at 8,000 a second takes eight peer writes: four for rows, two for statements and two for read indexes. Each needs a wake-up of its
receiver. A batch of 2 ms has about two writes, so most messages carry one transaction's reads. These were rejected on paper:

| Option | Why not |
|---|---|
| A write's first reads wait for the read index, and share the statements' messages | It saves about a fifth of the peer writes, but adds a sequential round trip, which takes 3 to 13 ms between the separate machines |
| The loop blocks in `epoll_wait` and keeps its processor | A goroutine that it has woken then waits for another thread to steal it, which takes the timer slack |
| A dry run's trace covers bounded adds | It saves about 5 µs, and a mistake is a wrong write set |
| A connection caches its statements in an array | It saves one of three cache misses, or about 3 µs |

A request above 512 bytes still runs in the coroutine. Each forwarded statement repeats its text, which a message could name once.

## Against PostgreSQL

`scripts/compare-postgres --riders 60000 --duration 10 --warmup 3` ran once at each rate on `69a3a56c`, with PostgreSQL 18.6 in `READ COMMITTED`, on 12 Xeon cores that also ran the generator.

| Offered a second | System | Transactions; reads a second | Server µs for one | Write p99; read p99, ms |
|---|---|---|---|---|
| 5,000 | Domicile | 5,004; 37,499 | 1,319 | 25.3; 9.9 |
| | PostgreSQL | 5,046; 40,056 | 2,032 | 218; 2,282 |
| 9,000 | Domicile | 9,083; 69,640 | 912 | 135; 451 |
| | PostgreSQL | 6,384; 27,205 | 1,602 | 4,874; 10,043 |

The last row has only 4.3 reads for each transaction. At the higher of these rates at which each serves the whole mix, Domicile has 2.2 times the throughput per core, against a target of 2.9. At one rate it has 1.54 times.
No row meets the latency limits.

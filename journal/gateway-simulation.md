# The gateway in the simulation

## Problem

The simulation imitated a gateway: one read index, one request for rows, and a retry loop of its own. Snapshot choice, prefetching,
erasure barriers, forwarding and the handling of outcomes ran only in end-to-end tests. Those mostly have one or two nodes a zone, and
cannot repeat an interleaving.

## Options

| Option | Result |
|---|---|
| Real goroutines in `testing/synctest` | Not tried. It fakes time, but not the order in which goroutines run |
| Sessions as coroutines of the simulator | Chosen. They were tasks of an event loop already. Five waits on channels became parks, and clocks, timers and random numbers moved behind `gateway.Runtime` |
| SQL replaces the key-value programs | Rejected. A gateway holds back records for unhealthy homes and quarantined rows, and the fence and retention scenarios need exactly those. The resolver's planted defects need their hooks too |
| SQL on tables of its own | Rejected. It would need its own write load for reads to meet pending versions |
| The key-value programs write rows in the layout of the SQL tables | Chosen. Sessions meet that load at no cost, and replace the imitated read |

## Checking a read without its position

A session does not reveal its snapshot, and a search over all positions would be slow and lenient. But the token after a read is the
higher of the earlier token and the newest version examined. So the results must equal serial execution exactly at that token. This
also checks the token. In mode `fresh` they must hold at the highest acknowledged position too.

## What it found

| Fault | How it showed |
|---|---|
| The cache of remote pages was keyed by span, without the owner. If two owners missed the prefetch of a scan, the page of the first answered for the second. It needs three nodes a zone | `count(*)` was 3 for 5 rows, in one of the first seven seeds |
| Requests to other nodes, which take 0.5 s to fail, still started after the timeout | Seed 600077: 1.58 s for a timeout of 10 ms. A check after each round was too little (seeds 600504 and 600511, with lagging nodes), so it now precedes each request for rows |
| The failed trial run of mode `stale` raised the token above the snapshot. No result was wrong | Seed 600393 |
| A reconnaissance restarted without a pause while a referenced value was missing | A run with a planted defect never ended. The simulation now fails a session that spins |

False positives, all in the checker: a key-value program that stores one value for two subjects; a first call that was dated by its turn
and not by its arrival (seed 600097); references, which differ between attempts; the token after the check of an idempotency key;
and the results that a failed transaction omits because a value in them was erased.

Of the sweep's seeds 600000 to 600464 and 60 seeds with lagging nodes, six failed, all for these causes. After the fixes, 112 seeds
from 600560 and 60 more with lagging nodes passed.

## Can the checks fail?

Six planted defects are tests. The one that reuses an erasure barrier survived 24 seeds of random reads, since the zones execute an
erasure within a millisecond of each other. Now each erasure is followed by a read in every zone, and the first or second seed catches it.

Ten mutants of the source ran once in the scenario with lagging nodes. Nine failed in their first seed: the page cache without its owner
or without its position; no token from a forwarded statement or from a prefetched page; no barrier in the gateway or in a forwarded
statement; values kept between the calls of a transaction; no result digests; and no provenance for scans. No restart for a later home
failed in its third.

## Cost

CPU seconds of one seed with mixed faults, before and after the first version, on 8 cores of a shared machine. These are single runs, and
the two builds draw different faults from a seed.

| Seed | Before | After |
|---|---|---|
| 0 | 2.2 | 2.2 |
| 1 | 3.2 | 6.0 |
| 3 | 6.6 | 6.8 |
| 4 | 3.8 | 4.3 |

In a profile of seeds 3 and 4 with the final workload, the gateway, the SQL engine and their checks take 10% of the samples.
All nodes share one `sql.Engine`, so that each statement compiles once. A fault that needs two engines with different caches cannot show.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Tests

| Command | Covers |
|---|---|
| `go test ./internal/log/raftlog -seeds 600` | Wipes, old disks, reboots, exclusions and delayed messages in groups of three and five |
| `go test ./internal/log/logserver -run Agree -seeds 40` | All logs of three regions under crashes, cuts and wipes |
| `go test ./internal/test/sim -seeds 150` | The cluster against serial execution, with wiped and old logs, wrong clocks and short retention |
| `go test ./internal/test/sim -run 'PastRetention\|FullDisk\|StalledDisk' -long-cut-seeds 60 -full-disk-seeds 30 -stalled-disk-seeds 30` | Cuts past `region_retention_mib` with restarts on both sides, and writes that fail or stall |
| `go test ./internal/test/sim -run Resolve -seeds 150` | Write sets against serial execution, and planted defects of the resolver |
| `go run ./models/resolver -seeds 2000` | A model of write sets, repairs and verdicts in two homes. `-mut` removes one rule |
| `go test ./internal/test/sim -run OldDisks -old-disk-seeds 24` | Old disks in a cut-off region, and reboots while a zone is down |
| `go test ./internal/test/sim -run Recovery -disaster-seeds 120` | `domicile recover` after the loss of two zones in random regions, with interruptions and planted defects |
| `go test ./internal/test/sim -run SlowLeader -cut-seeds 48` | Links of a leader delayed by up to 900 ms |
| `go test ./internal/test/sim -run SlowRegion -cut-seeds 16` | The latency of other regions' work while one region is slow |
| `go test ./internal/test/e2e -run 'Rejoin\|OldDisk\|Recover\|Clock\|WhileANodeIsDown'` | The same faults on real processes |

### SQL sessions in the simulation

Each simulated node has a real gateway. Its sessions (`test/sim/sql_workload.go`) run queries in all read modes, writes, interactive
transactions, erasures and resends, with short timeouts and cancellations. Key-value programs write the same rows without a gateway, so the logs
also get the records that a gateway would hold back. The checker (`test/sim/sql_check.go`) runs each transaction's statements alone on the serial state:

| Promise | Check |
|---|---|
| Serializability | A write's results and rows equal those at its position |
| Session order | A read's results equal those at the session's token after it |
| Fresh reads | They also equal those at the highest position that the region had acknowledged, if that is above the token |
| Erasure | No call that begins after an erasure was acknowledged returns one of its values |
| Exactly once | At most one attempt commits, and at most one transaction with an idempotency key. Errors and `domicile.transaction_status` agree with that |
| Timeouts | No call outlasts `statement_timeout` by more than the simulated scheduling delays, 90 ms |

The ledger tests (`test/sim/ledger_test.go`) run the ledger workloads of `domicile bench` without faults. At 1,200 to 2,400 payments a second they require no timeout, no reservation
and fewer than 2% stale attempts. `-run LedgerMeetsTargets -ledger-rate 1200 -v` prints the counts of every variant at that rate.

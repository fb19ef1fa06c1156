# Earlier figures

The manual had these measurements until `9367301`, and they were not repeated. Each names its commit and method.

## The reference workload

Each run starts a cluster with `domicile dev up`. One generator serves both builds:

```sh
domicile bench --dir D --rate 15000 --riders 100000 --warmup 3s --duration 7s --max-connections 6000
```

| Layout; offered a second | Build | Server µs for one, with its 7.5 reads | Local p99, ms (limit 25) | Local read p99, ms (limit 10) | Cross-border p99, ms |
|---|---|---|---|---|---|
| One region, 9 nodes; 15,000 | `b72778c` | 920; 898; 914 | 23; 47; 23 | 11; 25; 11 | |
| | `74db538` | 1,130; 1,061; 1,069 | 52; 28; 31 | 26; 10; 12 | |
| Six regions, 18 nodes; 15,000 | `b72778c` | 1,062; 1,038; 1,082 | 33; 50; 28 | 30; 47; 25 | 580; 613; 555 |
| | `74db538` | 1,260; 1,236; 1,208 | 57; 49; 61 | 48; 41; 49 | 599; 611; 628 |
| Six regions, 36 nodes; 5,000 on 50,000 riders | `b72778c` | 2,957; 2,887; 2,956 | 39; 45; 26 | 22; 28; 14 | 568; 533; 523 |
| | `74db538` | 3,289; 3,164; 3,241 | 30; 34; 44 | 14; 19; 24 | 515; 562; 568 |

Every run served its rate and kept the invariants. The host withheld 86 CPU seconds in the second round of `b72778c`, and 3 to 16 in the others.
The method asks for 200 riders for each transaction a second. These runs have 7 to 10, so more reads wait for a cross-border write.
With `--route-reads`, the nine nodes cost 873, 865 and 890 µs, and meet the local limits in two of the three runs. Offered 30,000 a second, they complete all
transactions, but only 148,000 to 189,000 of the 225,000 reads.
The cost falls with the rate because much of it is fixed: 18 idle nodes use 1.4 cores. A `fresh` read of another home waits for that home's log.

### PostgreSQL

`scripts/compare-postgres --rate 5500 --riders 60000 --duration 10 --warmup 3` on `662e76d`, with 18 copies and no cross-border work:

| System | Completed a second | Server µs for one | Local p99, ms |
|---|---|---|---|
| Domicile | 5,501; 5,504; 5,505 | 2,094; 1,911; 2,133 | 23; 19; 114 |
| PostgreSQL 18.6, `READ COMMITTED` | 4,382; 5,359; 4,315 | 3,544; 2,962; 4,234 | 5,276; 3,316; 5,345 |

That is 1.69, 1.55 and 1.98 times PostgreSQL's throughput per core. The second run is the most reliable: in the others the host withheld over 80 CPU seconds.
Neither system ran at its own best rate.

## Contention

Two regions, [`bench --workload`](../docs/benchmark.md#other-workloads) with windows of 4 s and 10% cross-border work, on `b72778c`. The median of `74db538` is in parentheses.

| Workload | A second | Server µs for one | Local p99, ms |
|---|---|---|---|
| `hot-account` | 15,000 | 251; 248; 204 (197) | 18; 17; 16 (21) |
| `transfers --zipf 1.1` | 15,000 | 341; 349; 299 (292) | 179; 179; 178 (182) |
| `auction` | 2,000 | 1,522; 1,385; 1,247 (1,471) | 255; 249; 251 (248) |
| `fulfillment` | 2,000 | 1,895; 2,018; 1,619 (1,843) | 180; 180; 178 (173) |
| `tpcc --size 1`, none cross-border | 800 | 3,389; 3,014; 2,581 (2,908) | 17; 16; 15 (15) |

`ledger --zipf 1.1 --cross-border-percent 20` was offered 10,000 a second in six regions. At most 0.03% of its attempts were stale.

| Nodes; build | Completed a second | Server µs for one | Local p99, ms |
|---|---|---|---|
| 18; `b5f1124` | All | 1,477; 1,509; 1,383 | 195; 195; 197 |
| 36; `a2cb8a9` | 7,560; 9,366; all | 2,909; 2,462; 2,257 | 4,112; 1,625; 261 |

## Other paths

```sh
go test ./internal/test/e2e -run '^$' -bench 'Paths/./^(prepared|index)$' -benchtime 40000x
go test ./internal/test/e2e -run '^$' -bench 'Paths/false/^(update|interactive)$' -benchtime 5000x
go test ./internal/test/e2e -run '^$' -bench 'BulkWrite|HomeIsolation' -benchtime 1x
```

These ran on `bd222c5`, in one region with no delay between zones. The rows in µs give the server CPU of all nodes for one operation, with 100,000 rows
and 64 clients that each send their next request at once. Those in ms give the elapsed time for one client. The median of `e670546` is in parentheses.

| Operation | 1 node a zone | 3 nodes a zone |
|---|---|---|
| Point read, prepared, µs | 60; 60; 65 (68) | 193; 199; 210 (216) |
| The same with TLS, µs | 69; 64; 75 (77) | |
| 20 rows through an index, µs | 125; 122; 128 (144) | 559; 581; 583 (604) |
| `UPDATE` of one row, µs | 140; 148; 142 (170) | 290; 334; 342 (390) |
| `BEGIN`, a read, an `UPDATE` and `COMMIT`, µs | 278; 310; 318 (338) | 688; 746; 772 (862) |
| `COPY` of 50,000 rows in 25 parts, ms | 363; 362; 394 (483) | 404; 410; 395 |
| `UPDATE` of 50,000 rows, ms | 153; 152; 207 (337) | 225; 203; 222 |

With one node a zone, the 64 clients complete 4% fewer point reads a second than on `e670546`, and 7% fewer index scans.

The longest unrelated local commit, in ms, while `eu` runs a heavy statement:

| Statement | In `eu` | In `us` |
|---|---|---|
| A procedure that computes for 3 to 4 s | 18; 9; 7 | 9; 15; 7 |
| `UPDATE` of 500,000 rows | 25; 17; 18 | 16; 19; 20 |
| The same of an indexed column | 63; 58; 70 | 29; 21; 29 |

These updates rewrite whole ranges. One that skips rows, or changes a second index, lists its keys and [can delay other commits by a second](home-isolation.md#the-update-of-an-indexed-column).

## One zone at the peak rate

```sh
bin/domicile bench zone --rate 400000 --duration 6s
```

In this [stage benchmark](../docs/benchmark.md), one zone of six nodes applies the logs of all six homes. The figures are from `0372338`.

| Phase | Transactions a second | CPU for a copy, µs | With the last checkpoint |
|---|---|---|---|
| In real time | The rate is held, with a median lag of 13 to 14 ms | 18.7; 20.5; 19.9 | 19.9; 21.7; 21.3 |
| Catching up | 722,000; 721,000; 806,000 | 21.0; 20.7; 18.5 | 24.2; 22.1; 19.9 |
| Catching up with `--cross-border-write-sets`, on `a2cb8a9` | 959,000; 1,026,000; 997,000 | 16.5; 16.6; 16.5 | 18.4; 18.0; 17.7 |

The window is too short for most compactions, so a long run costs more. [The journal](apply-path.md) divides the cost among the stages.

With `domicile bench log --riders 500000 --duration 8s`, one log commits 250,000 records a second, but the slowest of its five mirrors takes only 112,000, 113,000 and 118,000.

## Separate machines

The figures of this section predate `e670546`, and have not been repeated with write sets. **Throughput did not grow in proportion to the nodes.** 288 nodes serve 1.7 times as much as 72, on four times the cores. Prefer
few large nodes, and as few log partitions as possible: one served 6 nodes a zone, and two served 24. [The journal](scale-out.md) has the causes.

[Benchmark](../docs/benchmark.md#several-drivers) has the commands. These are single runs of 10 s on 6-core EPYC VMs of uneven speed, with six regions, TLS
on every port, 120,000 to 200,000 riders, and four times the default number of local connections. The network is tunneled: a round trip inside a region, or from a client, takes 3 ms
when idle and up to 12 under load. The tunnels use another 60 to 95% of the nodes' CPU time, which the table leaves out. **No run met the latency limits.**

| Nodes; cores | Transactions a second | Refused | µs each | Local, ms | Read, ms | Cross-border, ms | Foreign read, ms |
|---|---|---|---|---|---|---|---|
| 18; 102 | 1,000 | 0 | 14,200 | 11 / 32 / 69 | 6 / 26 / 63 | 265 / 347 / 455 | 6 / 30 / 56 |
| | 15,960 | 0 | 1,960 | 28 / 150 / 250 | 17 / 137 / 236 | 295 / 771 / 1,090 | 17 / 172 / 241 |
| 72; 144 | 1,000 | 0 | 34,100 | 21 / 55 / 69 | 13 / 31 / 42 | 279 / 407 / 484 | 12 / 36 / 52 |
| | 8,000 | 0 | 6,430 | 42 / 122 / 170 | 27 / 74 / 169 | 314 / 677 / 831 | 27 / 92 / 150 |
| | 13,890 | 1% | 4,340 | 70 / 241 / 377 | 44 / 165 / 251 | 361 / 841 / 1,132 | 44 / 175 / 254 |
| 288; 576 | 4,800 | 0 | 29,500 | 57 / 151 / 207 | 34 / 85 / 151 | 361 / 674 / 798 | 34 / 101 / 188 |
| | 12,000 | 0 | 13,900 | 82 / 207 / 305 | 52 / 124 / 233 | 400 / 978 / 1,611 | 53 / 154 / 226 |
| | 22,950 | 4% | 8,370 | 147 / 397 / 558 | 99 / 293 / 395 | 491 / 1,101 / 1,364 | 97 / 292 / 361 |
| | 31,180 | 19% | 6,940 | 224 / 598 / 995 | 2,126 / 3,281 / 3,357 | 585 / 1,582 / 2,327 | 170 / 399 / 516 |

Latencies are p50 / p99 / p99.9, as the median over the drivers. Reads follow at 7.2 to 7.5 times the rate, and at 6.3 in the last row. The zones of the 72 nodes have 2 to 6 nodes, by their
region's traffic, and those of the 288 have 8 to 24, with two partitions. A transaction sends 1,400 bytes between regions. The median of the highest
lag, which includes home `world`, is 420 to 600 ms. The 18 nodes were not driven to their peak. The invariants were verified once, after the last run on 288 nodes, and hold.

### More data than memory

One region of three 4-core nodes holds 1,000,000 riders, which is 1,630 MiB a node. These runs use 15 s windows.

| `memory_mib` | Limit with the page cache | Transactions a second | Runs |
|---|---|---|---|
| 8,192 | None | 3,970 of 4,000 offered; 4,860 of 6,000 | 1 each |
| 320 | 680 MiB | 2,120 to 2,450 of 4,000 | 6 |
| 320 | 480 MiB | The kernel kills the nodes | 1 |

So leave a node at least 300 MiB beyond `memory_mib`.

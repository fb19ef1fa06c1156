# The baseline

Speed is measured against commit `e1ec82b` (tag `baseline`, subject "Fix lint findings, and link the overload
page"). It is the first commit that was run for the full 60 s on both cluster sizes. Earlier ones had only 12 s runs.

Six regions on one 32-core EPYC VM with nothing else on it, 300,000 riders, 5,000 transactions and 37,500 reads a
second offered, three runs of each size in turn. The benchmark's default is a million riders at this rate. They fit, but
took 5 to 10 minutes to load for each cluster, so these runs have fewer.

```sh
scripts/bench-local 1 --rate 5000 --riders 300000 --duration 60s --warmup 8s   # and with 2
```

| | 1 node a zone | 2 nodes a zone |
|---|---|---|
| Transactions a second | 5,004, 5,004, 5,002 | 5,004, 5,005, 5,127 |
| Reads a second | 37,500, 37,498, 37,432 | 37,635, 37,971, 29,574 |
| Server CPU for a transaction and its reads, µs | 4,064, 4,105, 3,816 | 4,309, 4,555, 4,051 |
| Local transaction, p50 / p99, ms | 19 / 79, 20 / 72, 41 / 169 | 49 / 130, 49 / 127, 83 / 3,467 |
| Local read, p50 / p99, ms | 12 / 208, 12 / 56, 53 / 4,092 | 1,335 / 3,781, 873 / 2,839, 9,994 / 10,084 |
| Cross-border, median of latency minus 1.5 round trips, ms | -32, -32, +13 | +13, +11, +45 |
| The same for the worst pair (150 ms) | +32, +33, +59 | +71, +72, +92 |
| Wide-area bytes for a transaction | 1,469, 1,469, 1,431 | 1,435, 1,435, 1,418 |
| Invariants | Hold | Hold |

In the third run of each size the host took CPU from the VM (220 s and 75 s of waiting, against 2 to 6 s in the
others), and the machine was saturated. With 2 nodes a zone it is close to that anyway: reads queue in the generator.
No run meets the p99 limits.

# Region phases and the append interval under load

## Problem

18 nodes on one 32-core VM missed the latency limits at every rate. At 6,000 transactions a second, 4 to 17% of local
reads took over 10 ms in every second, so the cause was no periodic pause. The machine was 35% idle, yet threads waited for
a core 33% of the time. With the data on tmpfs, local p99 fell from 37 to 17 ms and read p99 from 18 to 12 ms. All regions
appended at the same multiples of 5 ms, so all nodes synced and replayed at the same instants.

The VM's kernel boots with `sched_vcpu_pack=15`, which may be why threads wait beside idle cores. That was not tested.

## Options

The settings were switched inside one run at 7,000 a second with 150,000 riders, 4 s for each. Caches warmed meanwhile: the
unchanged setting gave 32% slow reads at the start and 4.8% at the end. So only adjacent rows compare, and weakly.

| Setting | Server µs | Local p50 / p99, ms | Read p50 / p99, ms | Reads over 10 ms |
|---|---|---|---|---|
| Unchanged | 2,322 | 16.1 / 38 | 8.2 / 34 | 32% |
| **Each region appends at its own phase** | 2,159 | 14.3 / 56 | 7.0 / 35 | 19% |
| **And receives remote batches at its own phase** | 2,061 | 12.9 / 26 | 6.2 / 22 | 12% |
| And regions pinned to cores | 1,997 | 12.2 / 48 | 5.8 / 54 | 12% |
| **Appends every 10 ms**, without phases | 1,975 | 15.1 / 26 | 5.1 / 12 | 3.0% |
| With both phases | 2,033 | 14.8 / 28 | 5.4 / 18 | 5.2% |

So the phases show no gain at 10 ms. They stay for logs that append every 5 ms. A home log uses 10 ms only after a batch of
8 records, so a few closed-loop clients keep their latency. That threshold was not tuned. Mirrors always use 10 ms.

In three rounds at 6,000 a second, four threads a node left 6.5, 5.0 and 4.3% of reads slow, and **three** left 6.6, 2.7 and
1.4%. Two delayed cross-border work. Peer links now use system calls that bypass Go's scheduler; that has no figure of its own.

## Result

One cluster with 200,000 riders, 18 s at each rate, in this order, on a host with other tenants:

| Rate | Server µs | Local p99 | Read p99 | Limits missed |
|---|---|---|---|---|
| 7,000, right after the load | 1,964 | 43.5 | 28.8 | local, cross-border, local read |
| 5,500 | 2,242 | 23.9 | 14.1 | local read |
| 4,000 | 2,773 | 19.3 | 10.0 | local read |
| 8,500 | 1,620 | 30.6 | 20.8 | local, local read |

## Wrong guesses

- Profile-guided optimization: 2,063 to 2,241 µs against 2,093 to 2,246, four windows each. It was dropped.
- Half as many appends would cut the CPU. It fell by less than the noise.
- Pinning nodes or zones, short time slices and `GOGC=800` gave no consistent gain. Two threads pinned to two cores cost
  1,518 µs, but with a p99 of 86 ms.
- Late fragments were under 0.2% of cross-border attempts, and the executor's lock was never held for 20 ms.

## Left

0.35 to 0.55% of local reads wait about 80 ms for a pending cross-border version, with 25 to 15 riders for each transaction a
second. That is up to half of the 1% that the limit allows, and should shrink with the 200 riders that the workload specifies.

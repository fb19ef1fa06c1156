# What the fixes since `bd2cc5f` cost

[docs/performance.md](earlier-figures.md#the-reference-workload) has the latest runs. The first three alternating ones were of `bd2cc5f` and `e194baf`.

| Offered a second | Median of three | `bd2cc5f` | `e194baf` |
|---|---|---|---|
| 5,000 | Local write p50, ms | 10.0 | 11.5 |
| | Server µs for a transaction | 2,192 | 2,061 |
| 15,000 | Local write p50, ms | 17.8 | 20.3 |
| | Server µs for a transaction | 1,163 | 1,182 |

Only the first difference lies outside the old build's range. It matches the round trip between zones that F047 added to each write, but that fix was not timed alone.
Each bug's file has its other costs, most of which are not measured.

`f799ce2` has most later fixes. At 5,000 a second, again in three alternating runs, its local p50 is 11.6, 11.5 and 11.5 ms against 10.0, 9.7 and 9.7, and its cross-border p50 257, 257 and 256 ms
against 254. It uses 2,161, 2,067 and 1,961 µs against 2,195, 2,049 and 1,941. So those fixes add nothing measurable to a local write.

`f03d703` also encrypts personal files. At the same rate its local p50 is 11.5, 11.6 and 11.6 ms against 9.8, 9.7 and 9.5. It uses 2,216, 2,105 and 2,100 µs against 2,013, 1,995 and 1,831,
so the median is 5.5% higher, and outside the old range. Encryption was not timed alone. An earlier set of runs, on a starved host, missed the latency limits with both builds.

`211227e` has a local p50 of 11.6 ms against 9.9 at 5,000 a second, and uses 2,252 µs against 2,112. At 15,000 it uses 1,169, 1,174 and 1,173 µs against 1,191, 1,136 and 1,136,
and the invariants hold. The latencies at that rate were not recorded.

At 15,000 a second, `bf0d085` uses 1,168 µs against 1,116, or 4.7% more. Its local p50 is 28.3 ms against 21.6, within the old build's range of 17 to 46.
In a set of runs of `bcbe038`, the host withheld 89 to 384 CPU seconds from each, and both builds fell behind: the local p50 was 107, 62 and 68 ms against 73, 50 and 34,
and the local read p99 was 10.0, 2.5 and 5.4 s against 10.1, 1.7 and 0.3. So the new build has less headroom on a full machine.

These runs replaced the following ones, which were from a more heavily shared host:

| Offered a second | Build | Server µs for one, with its 7.5 reads | Local p99, ms (limit 25) | Local read p99, ms (limit 10) | Cross-border p99, ms |
|---|---|---|---|---|---|
| 15,000 | `594fb08` | 1,053; 1,082; 1,065 | 63; 93; 150 | 54; 178; 443 | 558; 624; 621 |
| | `e670546` | 1,302; 1,281; 1,231 | 653; 271; 193 | 10,052; 1,221; 671 | 724; 638; 620 |
| 8,000 | `662e76d` | 1,704; 1,764; 1,695 | 25; 33; 21 | 14.9; 21.3; 9.9 | 352; 359; 348 |
| 5,000 | `662e76d` | 2,170; 2,521; 2,161 | 19; 20; 18 | 7.4; 8.6; 6.5 | 340; 343; 340 |
| | [`e1ec82b`](../journal/baseline.md) | 3,418; 3,674; 3,790 | 54; 83; 125 | 27; 135; 548 | 363; 434; 549 |

## The fixes since `74db538`

Holder rows, the transactional `setval`, stage metrics and the frameworks' SQL all touch the main job. These are three alternating runs on an otherwise idle 32-core VM: six regions, 18 nodes,
`domicile bench --rate 10000 --riders 100000 --warmup 4s --duration 15s --max-connections 6000`, with the generator of `6667736` for both.

| Build | Server µs for one, with its reads | Local p50, ms | Local p99, ms | Local read p99, ms | Stolen cores |
|---|---|---|---|---|---|
| `74db538` | 1,838; 1,529; 1,541 | 80; 23; 20 | 311; 44; 38 | 2,957; 28; 23 | 1.9; 1.3; 0.3 |
| `6667736` | 1,449; 1,583; 1,579 | 18; 25; 21 | 35; 53; 39 | 21; 38; 22 | 0.3; 1.5; 1.3 |

The invariants held in all six. No difference exceeds the noise, and both builds miss the latency limits at this rate. Backups and `COPY` did get slower: see
[format 4](backup-format-4.md) and [holder rows](holder-rows.md).

## The fixes since `a83b7af`

These are three alternating runs on an otherwise idle 32-core AMD EPYC VM: six regions, 18 nodes, `domicile bench --rate 5000 --riders 100000 --warmup 5s --duration 25s`, each build with its own generator.

| Build | Server µs for one, with its reads | Local p50, ms | Local p99, ms | Local read p99, ms | Cross-border p50, ms |
|---|---|---|---|---|---|
| `a83b7af` | 2,083; 1,946; 2,102 | 13.1; 13.0; 14.1 | 23.6; 21.0; 24.4 | 10.0; 7.4; 9.2 | 260; 259; 262 |
| `526c73eb` | 1,951; 1,997; 1,995 | 12.5; 13.1; 12.7 | 20.2; 21.3; 20.3 | 6.8; 7.3; 6.9 | 257; 259; 258 |

The invariants held in all six. The fixes cost nothing measurable: the host withheld more CPU time from the first and last run of `a83b7af`, which explains their higher figures.

The same benchmark, with the fixes through `2a56c76d`:

| Build | CPU time of a whole run, s | Local p50, ms | Local p99, ms | Cross-border p50, ms |
|---|---|---|---|---|
| `a83b7af` | 887; 716; 673 | 13.7; 12.8; 12.9 | 24.8; 20.4; 20.6 | 262; 259; 259 |
| `2a56c76d` | 738; 689; 682 | 12.8; 13.1; 12.8 | 20.6; 21.2; 20.6 | 259; 259; 258 |

With the fixes through `475d3962`, which add a UUID key to each logged program, holder limits to replayed records, and a schema era to each batch:

| Build | CPU time of a whole run, s | Local p50, ms | Local p99, ms | Cross-border p50, ms |
|---|---|---|---|---|
| `a83b7af` | 806; 687; 662 | 13.2; 12.9; 12.7 | 23.2; 20.9; 20.4 | 260; 258; 258 |
| `475d3962` | 695; 695; 670 | 12.8; 13.0; 12.7 | 20.5; 20.8; 20.3 | 258; 258; 258 |

All twelve exited 0, and the builds again differ by less than the runs of one.

`475d3962` had [F1880](bugs/bug-f1880-uuid-key-flag-makes-every-program-long.md). A repetition with `e1781699`, which has its fix, ran on a starved host: both builds missed the latency limits in two runs of three.
In the one quiet run of each, the local p50 was 12.8 ms for `a83b7af` and 12.6 ms for `e1781699`, and the p99 20.8 and 21.1 ms.

`e1f6480f` has all fixes. Both workloads ran at 5,000 a second, `ledger` with `--cross-border-percent 20`:

| Workload | Build | Server µs for one | Local p50, ms | Local p99, ms | Cross-border p50, ms | Stolen cores |
|---|---|---|---|---|---|---|
| Reference | `a83b7af` | 2,154; 2,092; 1,980 | 14.0; 15.6; 12.9 | 24.9; 27.3; 20.9 | 262; 267; 259 | 1.3; 3.3; 0.4 |
| | `e1f6480f` | 1,892; 2,129; 1,705 | 12.9; 14.8; 12.6 | 22.3; 26.5; 20.0 | 259; 265; 258 | 0.4; 2.4; 0 |
| `ledger` | `a83b7af` | 1,775; 1,663; 1,647 | 155; 155; 155 | 187; 187; 186 | 265; 265; 264 | 0.2; 0; 0 |
| | `e1f6480f` | 1,691; 1,750; 1,736 | 155; 156; 156 | 186; 187; 192 | 264; 265; 266 | 0 |

The invariants held, and no request failed. The reference workload's figures follow the stolen cores, and show no cost. The median CPU time of `ledger` is 4% higher, which is within the old build's range.
[Higher rates](time-shares.md) show no clear difference either.

Neither workload has a backup, slot, trigger or interactive transaction, so the fixes to those are not timed. Each bug's file states its other costs.

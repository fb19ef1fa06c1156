# Acceptance runs on separate machines

[The last section](#the-final-runs) has the method and the final figures. The others have what failed.

## Catch-up after a 15-minute cut

The first run (TLS, `eu` cut for 940 s, restarts on both sides) kept every invariant, but `eu` committed almost nothing for over two minutes
after the heal. Its pending transactions reached 568,000, its own home lagged by 58 s, and its memory went from 0.4 to 3.7 GiB. In the
other regions local p99 over that minute was 3 s. After a cut of only 45 s, local p99 was 3 s in the healed region and 0.4 s elsewhere.

There were two causes:

- Nothing paced the mirrors. 75,000 transactions arrived in 3 s, and single holds of the executor's lock took 230 ms.
- The executor acknowledged a batch when it had appended it, not when it had executed it. After a restart most rows come from storage, in
  fetches that run in the background. So the 128 KiB window bounded nothing, and the own home's fetches waited behind all others. Every scan of
  the pending transactions then took longer, a quarter of the CPU time in the end.

The first guess was skew between the streams. The lags were within 11 s of each other, so that was wrong.

Now a mirror that is far behind gets five times the log's own rate, and a foreign stream pauses while 1,024 of its records wait for a fetch.
The two were measured only together. After a cut of 110 s, local p99 in the healed region was 105 to 173 ms for 30 s, against 49 ms before the cut,
and unchanged elsewhere. The cost is that catching up takes a quarter of the cut's length. After 15 minutes it was 199 ms against 66 ms, and 1 s for reads, which queued in the generator: p99 still does not hold on nodes whose two cores are
already 70% busy. A lower multiple was not tried. A fixed multiple
does not adapt: where replay takes more than a fifth of a core, only the pause protects the own home.

## Reads without a quorum

With two zones down, every read took 3.3 s to fail, for as long as the outage lasted. It waited 1.5 s for an election although the home had been silent for
longer, and then again to check its definitions. The generator's pool filled, and it dropped 84,000 reads. A read now fails after one round of 200 ms.

## Not explained

[slow-region.md](slow-region.md) follows up on the first and the last.

- With the global log's leader in a region that became 800 ms slower, cross-border transactions between other regions stalled once for 3.5 s, 9 s into the fault.
- In one 70 s run with erasures, `in` fell 8 s behind for 40 s. The host was taking 20% of the CPU time of one of its nodes. A run without erasures had a smaller episode.
- After a paused zone resumed at 70% of the peak, local p99 in its region was 0.5 to 1.8 s, with up to 181 refusals with 55R01. The timeline does not tell gateways apart.

## The checker

- It waited for six homes' purges in turn, which exceeded its timeout at the default deadline. That was the only violation in the first external run.
- Sweep seeds 101 to 120 passed, except 111, whose binary I replaced during the run by one with another log format. It passed with one binary.
  On a later build, seeds 108 and 118 corrupted `membership.json`, which then had no checksum, and the node refused to start.

## Review of changed fault tests

| Change | Verdict |
|---|---|
| The checker accepts 57P01 and 57P03 | Weaker: any node could return them at any time. Each is now accepted only from a node that a matching fault has hit |
| It accepts 40003 on a personal read | Weaker: it did so for reads that write nothing. Now only for the form that writes |
| `9e57150` also deleted `TestIgnoringAFullDiskIsCaught` | Nothing lost. Restored for a trial, it passed because the cluster hung, and not because a write was lost. `AcknowledgeBeforeSync` covers that loss |
| Planted defects get up to six seeds | As strict. The first error must still match the defect |
| `884c7e0` keeps two faults apart | Narrower, and accepted. The overlap takes an old disk and a second zone, which is beyond the promise and is a documented limit |
| Directed writes during a cut | Stricter: every pair of homes must commit, and not any one |
| 65 batches for the seal check of `world` | Slightly weaker, and accepted. A busy log seals 100 a second, so the check still applies, and the upper bound is unconditional |
| The sweep skips coverage assertions | As strict. `sim.Run` makes the same checks, and the fixed seeds keep the assertions |
| The setup waits for stale reads | As strict. Mode `stale` promises nothing about the opening rows |
| The trusted-disk test accepts `ErrFork` | As strict. That error is the same contradiction found earlier, and the test with untrusted disks still fails on it |
| `TestCommitPathsHaveNoAvoidableWaits` and the 5 ms grid | Weaker: it submitted only at the best phase. It now checks every phase. The 10 ms added for two cross-border appends follow from the grid |

A second reader checked the changes that this review led to:

| Change | Verdict |
|---|---|
| `d4695a4` ties 57P01, 57P03 and 40003 to their causes | Stricter. A node keeps its permit for 57P03 until the next check of recovery, which may be the end of the run, and `--external` permits both codes everywhere |
| `1f20483` waits for all purges together | As strict. Every home must meet the same condition within the same timeout |
| `0ba2e18` checks every phase of the grid | Stricter. The best phase keeps the old bound, and the others now have one |
| `81b2f3a` undoes unnoticed corruption before the search | As strict. It restores only a file that is unchanged since the fault, and skips none. A file that was renamed or appended to can still fail the search, but cannot pass it wrongly |

## The final runs

These runs tested the promises under the reference load on separate machines. All invariants held after each fault.

### Method

Six regions with one node in each zone, on 18 AMD EPYC VMs of 2 cores and 8 GiB, with `memory_mib` 4096. The round trips are
those of `--rtt zalenta`, and at least 3 ms between zones. The generator is on another machine, 3 ms from every node.

```sh
domicile bench --gateway eu=URL ... --riders 100000 --rate 2500 --duration 330s --timeline timeline.jsonl
```

The cluster sustains about 5,000 transactions a second. The runs offer 2,000 or 2,500 unless a row says otherwise.
The VMs share hosts, their speed varies by up to a factor of 2, and a user-space tunnel takes about a third of their CPU time.
Without a fault, local p99 is 50 to 130 ms and varies by 20% or more between windows, so **a change of 10% cannot be resolved**. That is the target
for the effect of another region's failure, or of erasures, on local p99.
Each figure is one run.

### Zones and power loss

| Fault | Result |
|---|---|
| A zone loses power, or is killed | Local transactions wait at most 0.75 s. The only errors are the lost connections to that zone |
| A zone is paused | They wait at most 0.9 s |
| A zone is killed at 70% of the peak | In that region, p99.9 of the first 3 s is 0.11 to 0.40 s, and p99 is 0.10 to 0.18 s in the next 3. While the zone catches up, p99 reaches 0.4 s, and up to 1.3% of the transactions get 53000. In a local run, only the restarted gateway refused them. It now waits for its lag to end, which these machines have not measured |
| `eu` loses two zones | Its writes and reads get 55R01 within 1.7 s, and then in 0.03 s and 0.4 s. Writes in flight get 40003 at their timeout, and cross-border ones from other regions get 55R01 within 3.7 s. Local p99 elsewhere is 66 to 71 ms, against 75 ms. `eu` commits 3 s after one zone starts |
| All nodes lose power, which drops unsynced writes | Commits resume within 5 s of the start |
| `domicile check --external`: five power losses of all nodes, others of one and two zones, and a cut | 132,338 operations and no violation |

### One region fails

The p99 in ms of work that does not involve `us`, in 30 to 45 s of each fault. The second half has 400,000 riders.

| `us` is | Global log's leader | Local transactions | Local reads | Cross-border |
|---|---|---|---|---|
| Healthy | Elsewhere | 85 | 77 | 691 |
| 800 ms slower | Elsewhere | 81 | 61 | 719 |
| Paused | Elsewhere | 72 | 49 | 705 |
| Cut off | Elsewhere | 66 | 43 | 705 |
| Healthy | In `us` | 92 to 131 | 71 to 83 | 691 to 794 |
| 800 ms slower | In `us` | 94 | 74 | **1,134** |
| Paused | In `us` | 105 | 107 | 794 |
| Cut off | In `us` | 81 | 103 | 748 |

The 1,134 ms come from one stall of 3.5 s, 9 s into the fault, **which no other run has reproduced**. The run predates a faster adaptation of the
era lead. With that, the simulation (`go test ./internal/test/sim -run SlowRegion -cut-seeds 16 -v`: the same round trips, transactions without conflicts,
12 s of the fault and 3 s after it) gives these figures, the worse of two builds whose schedules differ:

| Slow region | Added round trip | Seeds | Rise of cross-border p99 | Longest latency |
|---|---|---|---|---|
| Has the global log's leader | 800 ms | 4 | At most 5% | 0.64 s |
| Has the global log's leader | 1,600 ms | 2 | At most **15%** | 0.84 s |
| `us`, the nearest witness of `eu` and `br` | 1,600 ms | 2 | At most **12%** | 0.40 s |

On the separate machines, the majority's last 55P03 came 3 s after a cut, and 5 s after a pause.
The cut-off region committed 99.98% of its local transactions with 400,000 riders, and **99.8%** with 100,000, since the same number
of rows in doubt is then a larger share. Each of 100 calls that were deferred during a cut ran once after the heal.

### A 15-minute cut

`us`, which had the global log's leader, was cut off for 906 s. All nodes of `us` and of `in` restarted meanwhile.

| Measure | Result |
|---|---|
| From the heal to the readmission | 222 s |
| Local p99 in `us` meanwhile | **199 ms**, against 66 ms before the cut. No transaction failed |
| p99 of its local reads | **1,068 ms**, against 42 ms |
| Local p99 elsewhere | 103 ms, against 72 ms |
| Pending transactions on a node of `us` | At most 1,782 |
| Memory of a node | At most 1.9 GiB in `us`, and 3.4 GiB in `eu` |
| Digests | Equal on all 18 nodes |

That run replayed at a fixed five times the log's rate. The pace now adapts, **which these machines have not measured**.
On one shared machine, with two regions, a core for each node and a cut of 25 s, catching up took 8 to 9 s instead of 7 s. Local p99 meanwhile was 64 and 75 ms
in two runs, against 67 and 60 ms before the cut. The fixed pace did as well there.

With `region_retention_mib` 4 and a cut of 130 s, both sides copied rows instead. The region was readmitted after about 45 s, and its
local p99 meanwhile was 116 to 267 ms, against 57 ms.

### Erasures

1,000,000 riders on VMs of 3 cores and 12 GiB, with `--erasure-rate 100` for 15 minutes.

| Measure | Result |
|---|---|
| From acknowledgement to `purged_at`, over 90,288 erasures | At most 35.1 s |
| `domicile audit scan` of all 18 nodes, 3 minutes after the run | 0 of 980,496 canaries |
| Local p99 | 142 ms, against 123 ms before and 75 ms after without erasures |
| Local p99 in three alternating pairs of 70 s, with and without | 67 and 50 ms, 8,049 and 72 ms, 93 and 753 ms |

The bound of 10% on local p99 is **not shown**: the undisturbed runs with erasures are 15% to 32% above the run next to them.

Overload has the figures for three times the capacity.

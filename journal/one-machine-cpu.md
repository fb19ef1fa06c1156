# Many nodes on one machine

## Problem

18 idle nodes used 5 of 32 cores, and 36 nodes could not serve 37,500 reads a second. Profiles showed context
switches, Go's monitor thread and waits in the run queue, while a fifth of the machine was idle.

## Settings

Each figure is one run of 12 to 15 s at 5,000 transactions a second on an otherwise idle 32-core EPYC VM. Runs of one
build differ by about 3%, so only large differences mean anything.

| 18 nodes, 50,000 riders | Server µs for a transaction |
|---|---|
| Unchanged | 4,049 |
| 2 scheduler threads a node | 3,767 |
| 1 scheduler thread | 2,809, but the largest regions fall behind |
| Huge pages for the heap | 3,919 |
| Seals every 5 ms | 4,050 |
| Mirror appends every 10 ms | 4,064 |
| `GOGC=300` | 4,084 |

| 36 nodes, 30,000 riders | Cross-border median beyond 1.5 round trips of 150 ms |
|---|---|
| Unchanged | +139 to +156 ms, and a third of the reads are not served |
| Timer slack of 1 ms | +75 |
| 4 scheduler threads a node | +117 |
| Seals every 6 ms, mirror appends every 10 ms | +98 |
| Slack, huge pages and 5 ms seals | +76 |
| Those with `SCHED_BATCH` / `nice` / nodes pinned / regions pinned | +49 / +59 / +50 / +54 |

Adopted: timer slack and `SCHED_BATCH` for the nodes of a local cluster, huge pages, and at least four threads.
Pinning gained no more than `SCHED_BATCH`, and would waste the cores of the small regions.

## Wrong guesses

- Fewer batches would lower the CPU for a transaction. Near saturation they did not, because a busy node batches by
  itself: the time saved went into smaller batches of reads.
- Garbage collection was a large cost. Tripling the heap changed nothing.

## After the redesign of the request and apply paths

Nine nodes at 15,000 a second cost 0.74 times as much as `74db538` at `b5f1124` (808 to 829 µs), but 0.85 times at `b72778c` (898 to 920). Both are medians of three alternating runs.
Between them the log began to seal every 5 ms, which cost 11 to 111 µs by itself, and read index messages began to go first, which cost 2 to 3%. Both trade CPU for latency, and the
write limit now holds in two of three runs. The rest was not attributed. `hot-account` and `transfers` cost 26% and 17% more than in the release, by their medians, and 1% and 4% more in the quietest pair.
They run above 5,000 records a second, so the cadence is the first suspect.

With 36 nodes at 5,000 a second, system calls take 33% of the profile, executors' turns 18%, log passes 13% and Go's scheduler 10%. Those shares overlap.

One `domicile check` run with seed 520, on 24 nodes of an overloaded machine, had a 40003 outside any fault. Its history was not kept, and it was not explained.

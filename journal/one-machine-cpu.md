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

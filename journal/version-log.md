# The version log

## Problem

Every zone replays every transaction. A profile of 18 nodes at 5,000 transactions a second gave 59 to 72 us for
each copy, against a target of 23. The SQL was 14 of them. Most of the rest was cache misses. A written key had a
`map[string]*chain` entry, a 300-byte chain, a B-tree entry, a queue entry and a row cache entry. All were created
for one write and removed ten seconds later, when they were cold again. On these virtual machines a miss costs
about 300 ns.

## Design

- **One append-only log with a hash index** holds the cache, the history and the write-back buffer. A key costs one
  slot and one entry to read, and a sequential append to write. A cleaner drops the oldest segment and appends again
  what is still needed. Updating in place with an undo log was not built: it needs an allocator, a copy for each
  read and a second copy for the checkpoint.
- **Chains hold only pending versions**, with running sums, so a bounded add behind a thousand others visits none.
- **A single-home transaction tries to finish before it installs placeholders.** Its memory is reused.
- **Order is paid for by scans.** A write appends its key to an unsorted list, which the first scan sorts. A hash of
  the partition value was rejected on paper: one large partition would make every scan of it linear.
- **A fetch holds back one home's frontier**, instead of blocking the executor.

## Measurements

`scripts/profile-replay` on an otherwise idle 32-core EPYC VM, three runs each. Figures are us for one copy. The tags
`experiment/replay-variants` and `experiment/ship-writes` select a variant for each zone with `DOMICILE_VARIANTS`,
so that three designs replay the same transactions at the same time.

The log by itself, with 18 nodes, 5,000 transactions a second and 100,000 riders (medians):

| | Before | After |
|---|---|---|
| The executor's goroutine | 50.2 | 32.3 |
| Of that, placeholders | 7.4 | 0.5 |
| Of that, decoding and admission | 5.2 | 2.3 |
| Of that, SQL, with faster field decoding | 14.0 | 11.6 |
| Garbage collection, of the whole node | 3.1 | 0.4 |
| Total, with checkpoints and compaction | 70.1 (59.3 to 72.4) | 59.9 (57.0 to 61.2) |

These totals are too high: the window began right after the load, and held 3 to 20 us of its compactions. The script
now waits first. Later changes, at 8,000 a second; no compaction fell into these 15 s windows, except with direct writes:

| Variant | Runs | Median |
|---|---|---|
| All changes | 26.7, 24.3, 24.9 | 24.9 |
| Without the software prefetch | 26.3, 26.3, 24.2 | 26.3 |
| Other homes' batches wake the executor at once | 26.0, 23.8, 25.1 | 25.1 |
| They wait for the next 10 ms tick | 25.1, 24.1, 25.2 | 25.1 |
| The executor locked to one thread | 23.4, 24.4, 22.5 | 23.4 |
| **Direct storage writes** | 37.7, 39.5, 36.5 | 37.7 |

The prefetch's gain is inside the spread. The locked thread's came back as scheduler time elsewhere: the whole node
took 92 to 95 us against 91 to 92.

**Direct writes against write-back.** The direct variant puts each write in Pebble's memtable, and keeps the log as its
read cache. It is a lower bound, since it is not crash-safe and still writes its own home back. It lost by 13 us.

**Every writer executes, or one ships the writes.** Two regions with four nodes a zone, 8,000 a second, 20,000 riders. A copy
is the sum over a zone's four nodes; each figure is the mean of the three zones. The machine was too slow for the latency limits.

| | Copy | Of that, SQL | Whole server, for a transaction and its reads | Local p50, ms |
|---|---|---|---|---|
| **Every writer executes** | 84, 80, 79 | 27.5 | 1,981, 1,996, 2,057 | 60, 46, 33 |
| One executes and ships | 76, 73, 69 | 18.4 | 2,022, 2,020, 2,058 | 52, 39, 26 |

Shipping saves 8 us of SQL in the executor and nothing in the whole server. Latency fell from run to run with the host's load, so it
shows no difference. Shipping also has no failover yet: a zone would wait for the one node that executes. So every writer executes.
Either way a copy on four nodes costs three times as much as on one. That is the next thing to fix: each node decodes the record, and
runs only a few transactions for each wakeup.

**More data than memory** has only one rough run. Three runs with a million riders ended at a 150 s limit without a result. The one run was on a
busy machine, with one region and 400,000 riders (800 MiB on disk, logs included), and completed 6,946 of the 10,000 offered a second. The
figures are per offered transaction. In one region every row is at home, so every checkpoint pays for personal values.

| Zone | Copy | Fetches | Checkpoints | Compaction | Collector | Peak memory, load included |
|---|---|---|---|---|---|---|
| Default memory, 21 GiB | 37 | 3.0 | 8.7 | 0 | 0.2 | 5,138 MiB |
| The same without reused Pebble iterators | 41 | 4.2 | 12.5 | 0 | 0.4 | 4,963 MiB |
| `memory_mib` 128 | 145 | 52.6 | 29.1 | 18.6 | 17.0 | 354 MiB |

So half of the throughput is not shown, and the smallest setting is exceeded by far.

## Wrong guesses

- Batching other homes' records would warm the instruction cache. It gained nothing, delayed cross-border work, and was
  removed. The SQL takes 8 us in a cluster and 4 in a warm loop, spread evenly over 200 functions.
- Replaced personal values could be freed by rewriting the whole log every two minutes. That cost 0.3 us for each cached
  row, 4.7 us a transaction in one profile. They are now zeroed in place, and readers get copies.
- A prefetch at arrival would be enough. The goroutine released the lock for its fetch, often resumed on another core,
  and missed every slot again.

## Not done

- Programs named by a short ID: the lookup by text is 0.3 us.
- A reused buffer for written rows, about 0.5 us. Values alias rows, and a built-in function's cache may retain a value.
- A filter in memory for absent keys. Every insert asks Pebble first, which is most of the 2.6 us of fetches above.
- Ranges in a write's footprint are read from storage on the executor's goroutine.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### The version log

A home's append-only log of versions (`exec/shard/versionlog/log.go`) in memory, with a hash index, is the row cache, the history that snapshots
read and the write-back buffer. A write appends an entry that links to the previous version. A cleaner drops the oldest segment, after it has
appended again what is still needed. Scans merge storage with the keys written recently (`exec/shard/relations.go`).

Below it, the range cache (`storage/rangecache/cache.go`) holds pages of all stored rows in a span, so one lookup answers a point read,
an absent key or a short scan. Checkpoints write through it.

The homes' version logs divide 40% of `memory_mib` by their recent insertions, and shrink to 10% as sessions and large inputs take memory. The range cache and Pebble's block cache share 20%.
The node paces the garbage collector (`server/node/memory.go`) to keep the Go heap at 75%. Memory has each bound.

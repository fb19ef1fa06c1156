# The cost of installing and checkpointing

## Problem

At 15,000 transactions a second a zone spent 16 µs on each, against a budget of 12. A profile of three regions showed no dominant function:

| Part | Share of the nodes' CPU time |
|---|---|
| Snapshot reads of the shards, with storage | 8.8% |
| Checkpoints, of which a third updates the range cache | 5.4% |
| Installing writes | 4.1% |
| Replaying programs | 3.5% |
| Spinning for the latch, mostly within installing | 2.0% |
| Compactions | 1.6%, and 4.7% after a load |
| The collector's marking | 0.7% |

**Roofline.** A written row needs about six cache misses to install and as many to checkpoint. At 300 ns each that is 3.6 µs if none overlap, or 11 µs for three rows.

## Attempts

The machine was shared and overloaded, so all figures are CPU time, and the variants ran at the same time.

`BenchmarkStore/LargeCache` with a filled range cache. Each row includes those above it.

| Change | Checkpoint, µs a row | Allocated, bytes a row | Point read, µs | Kept |
|---|---|---|---|---|
| Before | 5.9, 5.8, 5.6 | 2,890 | 4.3, 5.2, 4.9 | |
| A radix sort on key prefixes (`2ab655e`) | 5.3, 5.3, 5.9 | 2,920 | 4.9, 5.8, 5.7 | Yes; scans sort with it under the latch |
| Pages replaced in place in the index, and a 12-way search with overlapping loads (`2a36149`) | 5.0, 4.9, 5.5 | 2,280 | 5.4, 5.1, 4.9 | Not the search |
| Rows prefetched, and no read of personal values that are replaced (`2b65dc9`) | 4.8, 4.0, 4.3 | 2,270 | 4.9, 5.7, 4.9 | Yes |
| Pages of 1 KiB instead of 4 | 4.1, 4.5, 4.3 | 1,270 | 5.1, 5.1, 5.1 | No |

Three regions on 8 cores, 100,000 riders, 2,000 transactions a second. Each zone ran another build, and the builds rotated. Cells are seconds in 30 s profiles of three nodes.

| Build | Executor | Of that, the latch | Checkpoints | Snapshot reads |
|---|---|---|---|---|
| `8a60bc4` | 8.04, 8.07, 7.83 | 0.91, 0.78, 0.76 | 1.36, 1.61, 1.23 | 3.92, 4.16, 4.22 |
| With the [new latch](bulk-loading.md) | 6.82, 7.03, 7.44 | 0.02, 0.04, 0.04 | 1.54, 1.51, 1.27 | 3.80, 3.85, 4.01 |
| And the other changes for loads, checkpoints and scans | 7.05, 6.98, 7.38 | 0.02, 0.05, 0.05 | 1.37, 1.23, 0.99 | 3.73, 4.41, 4.09 |

Executor and checkpoints together gained 11%, which would make 16 µs about 14. **The budget is missed, and the reference workload's reads gained nothing.**

## Wrong guesses

- The collector's settings matter. Marking is under 1%. Allocation is 9%, mostly on the first touch of cold memory.
- The dependent misses of a bisection dominate a cache hit. Overlapping them changed nothing.
- Copying whole pages dominates a checkpoint. Smaller pages nearly halved the bytes, and not the time.

## What might close the gap

None of this was tried.

- Checkpoint other homes' rows every 30 s. They hold no personal values, and hot rows would be stored and compacted a third as often. A restart would replay more.
- Install a small write set straight from its batch. Decoding and admitting records takes two thirds as long as writing their rows.
- Keep personal values in the range cache. Their `pread` is a fifth of a read from storage, but the purge would have to cover the pages.

## Prefetching in the executor

With [home engines](home-engines.md), the executor's goroutines took 30% of the servers' CPU in six regions at 15,000 transactions a second. SQL was 5 of those points and writing rows 3.
The hottest instructions were first accesses to a transaction, its buffers or a row, because milliseconds pass between its steps.

The measure is the executor's samples, without page faults, for each sample of `sendto` to a client in the same 4 s profile. Two regions ran 3,000 transactions a second with 10,000 riders, on 8 cores of a
shared machine. The builds alternated, and each row includes those above it.

| Change | Executor | The affected function, in thousandths: before; after | Kept |
|---|---|---|---|
| Before (`479e085`) | 1.41, 1.34, 1.43 | | |
| Certificates checked on a copy of the view and position (`6fea6c1`) | 1.37, 1.40, 1.40 | `releaseCovered` 55, 43, 54; 32, 30, 33 | Yes |
| Transactions, records and rows prefetched in groups, and the exchange buffer allocated on demand (`7fcd8d4`) | 1.28, 1.33, 1.29 | `admitArrivals` 131, 139, 144; 75, 78, 66 | Yes |
| No search of deleted spans for a relation without any (`436a134`) | 1.25, 1.26, 1.26 | `removeKey` 33, 35, 34; 26, 26, 30 | Yes |
| A B-tree path hint for each origin in the journal of outcomes (`4a2bcf6`) | 1.24, 1.24, 1.14 | `Journal.Record` 44, 45, 51; 53, 57, 53 | No |
| Batch messages, the dirty list and 64 parts instead of 16 prefetched (`08947de`) | 1.27, 1.27, 1.30 | `Log.Write` 34, 36, 47; 19, 29, 24 | No |

The kept changes save about 10% of the executor, or 3% of a server, which the servers' total CPU was too noisy to show. **That would make 20 µs about 18; the budget of 12 for installing was not measured separately.**
In the run with 1.14 the servers used half their usual CPU, so it is not comparable. An earlier pair gave 1.31 before and 1.22 with prefetching. A pair with three regions at 6,000 a second overloaded the cores, and gave 1.59 and 2.14, page faults included,
at 2,900 and 5,400 transactions a second. Six regions were not measured again.

The guess that most of the bookkeeping is misses that can overlap was wrong. After the prefetching no function has more than 5% of the executor's samples by itself. Writing rows takes 16%, SQL 15%, receiving batches 10%,
gathering inputs 9% and ticks 7%. A larger gain needs fewer steps, such as installing a write set straight from its batch.

## More data than memory

`scripts/bench-beyond-memory` on 8 cores, with 670 MiB a node, `memory_mib` 128, 1,000 transactions a second and windows of 14 s. The builds ran in turn, each on a new copy of one directory and with its own generator.

| Build | Server µs for one | Local p99, ms | Local read p99, ms |
|---|---|---|---|
| `e670546` | 4,769; 4,773; 4,444 | 90; 96; 297 | 140; 180; 4,678 |
| `1f0758e` | 4,858; 4,958; 5,150 | 61; 67; 63 | 57; 59; 59 |

The old build fell behind with its reads in the third run. Neither was driven to its peak. Of 113 sampled goroutines in a `pread`, one was an engine, 11 were loaders and 94 were sessions.
A session's read still blocks its worker, but the wait counts as run time, so the [event loop](closed-loop-scans.md) adds workers for those behind it.

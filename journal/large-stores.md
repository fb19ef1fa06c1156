# Stores far larger than memory

## Problem

With data ten times `memory_mib`, one point read loaded 279 kB, and the reference workload took 2.5 times the CPU time of the cached case. A table has one Bloom filter, of up to 6.7 MB there,
and the filters no longer stayed in the block cache. Sessions called `pread` on the event loop, and one overloaded gateway reached 830 threads.
With a cold page cache a checkpoint wrote 4,700 rows a second, since it looked up each row's old locator, and often its slot, in turn. It also synced each personal file in turn.

All figures below are from a machine with a load average of about 100 on 32 cores, so counts are more reliable than times.

## Lookups

After each checkpoint the store estimates its filters from the tables' entry counts. Lookups use all of them, all but those of the last level, or none, whichever fits in a third of the block cache.
Tables are sized so that one filter fits in a shard of that cache, a checkpoint is written as tables of 8 MiB, and index blocks have 4 KiB. No format has changed.

| | Before | After |
|---|---|---|
| Bytes for a point read: 20 million rows, `memory_mib` 128 | 58,990 | 1,291 |
| Bytes for a transaction or read of the reference workload, at 11 times the memory | 279,000 for a read, at 10 | 4,300 |
| CPU time there, as a multiple of the cached case | 2.5 | 1.6: 2,273 against 1,408 µs, in one run of each |

The aim of 1.3 was missed. That run had 1,450,000 riders, `memory_mib` 256 and 1,000 transactions a second. Of its additional 865 µs, 265 were compactions that the load had left, and the rest were
lookups, with a flat profile inside Pebble: `pread` 14%, `calloc` and `free` 9%, seeks in blocks 8%. The load now scatters a rider's trips over the levels and the slots, which the earlier figure did not include.

Index blocks of 4, 16 and 256 KiB differed by less than the noise in `BenchmarkStore/SmallCache`. Leaving out the filters when writing was rejected: stores of earlier releases have them, and small stores gain from them.

## Disk reads and the event loop

A read that may not block would be exact, but Pebble passes no context to its file system, and a compaction shares the files. So the store times each `ReadAt`, and `IsReadingDisk` is true while
reads above 50 µs take over 2% of one thread's time. It replaced two moving averages. While it is true, fetches, forwarded statements and reads of other nodes go to goroutines, and the gateway requests its own rows
like those of another node, so that a preview overlaps their reads. A single local read is loaded into the caches by a read server, and then repeated.

With the files evicted every second, 20 of a transaction's 22 file reads reached the disk. No profile sample of `ReadAt` was on the loop, and the node had 67 threads. The first few disk reads after a quiet time still block the loop.

## Checkpoints

The first design kept the locator in the version log. Each checkpoint would then have to write its new locators back into entries that the engine moves and supersedes meanwhile, and a wrong locator zeroes a live slot.
Instead the version log only marks insertions, and the store has a cache of locators with a hash of their values, filled by reads and by checkpoints. A generation keeps a reader from caching a locator from before a commit.
The simulation's storage panics at a wrong mark. A row that has stayed in the version log for long may miss that cache, and is then read, on 32 goroutines.

`BenchmarkColdCheckpoint` gave these rows a second, with the builds in turn:

| The row | `2bd654c9` | After |
|---|---|---|
| Was read, and keeps its values | 8,594; 6,081; 8,758 | 287,693; 281,466; 247,530 |
| Was read, and has new values | 5,493; 5,295; 4,664 | 11,129; 14,851; 14,186 |
| Was not read | 6,263; 7,477; 8,653 | 19,257; 19,869; 20,217 |

On an idle 32-core machine, the medians of three runs of `2bd654c9` and `a7463475` were 12,100 and 350,000, 10,000 and 47,300, and 11,400 and 45,800.
`BenchmarkStore/SmallCache/Get` showed no gain there: 14.0 to 20.1 µs of CPU time before, and 14.1 to 16.9 after.

Zeroing a slot needs its page, so the second case is bound by the disk's random reads and writes. Those pages are prefetched, because a buffered write waits for its page under the file's lock.
On a cluster with 2,000 updates a second, a cold checkpoint took 13 µs a row instead of 211, fixed costs included.

## A subject's files

Slots were allocated in the order of arrival, so a rider with 2,800 trips would be in thousands of a node's 20,000 files. Files now have 256 MiB, and a pool above 2 GiB is divided into up to 64 stripes by bucket.
That puts a subject in about 100 of 5,400 files, by calculation. A full file is refilled only once a sixteenth of it is unused, and 32 files are synced at once.
Extents for each subject would also make its trips share pages, but allocating in one needs a read of the subject's previous row. So ten trips still cost ten slot reads.

## Sizes in SQL

`pg_table_size` asks each node of the zone for Pebble's estimate of the relation's span, plus the mean slot of its first 1,024 rows times its entries. Superseded versions count until a compaction drops them.

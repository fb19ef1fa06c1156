# The range cache

## Problem

On a node under the reference workload, `storage.Get` and `storage.Scan` took 4.3 of 20 s of CPU. Each checkpoint adds a level that
spans the key space, so a read sought in up to ten levels, and a scan has no bloom filter to skip any. Reads already filled the version log, but
90% of them are uniform, so most were first reads of their key. Each personal row of a scan also cost a `pread`.

## Design

- **Cache merged ranges, not rows.** A page holds every row of one span, about 4 KiB. So it answers point reads, absent keys and scans, for
  replay and checkpoints too, and one seek serves the first reads of hundreds of keys. A cache keyed by partition was rejected on paper: the first scan of
  each rider would still miss.
- **Checkpoints write through.** One checkpoint touches nearly every page of a small table, so invalidation would empty the cache.
- **Pages hold locators and no personal values.** The purge needs no new step. A scan reads adjacent slots with one `pread` instead.
- **A full cache admits a miss only on credit** that hits earn, or if its key has just missed.
- **It shares the block cache's memory**: half, or a sixteenth once the rows take four times that memory.

Also rejected on paper: prefix bloom filters, which would lose the filter for inserts into an existing partition, and mapping the slot files,
whose page faults would block threads that the Go scheduler counts as running.

## Measurements

The machine was shared, with a load average of 110 to 190 on 32 cores. All figures are CPU time.

Two regions, six nodes, 60,000 riders, 2,000 transactions and 15,000 reads a second offered. Each cell sums 30 s profiles of all nodes, in seconds, for
three alternating runs. "Without" is the same build with the cache and the adjacent reads bypassed. The first pair did not keep up.

| | Without | With |
|---|---|---|
| Reads completed a second | 6,526; 15,008; 13,418 | 10,673; 15,356; 15,004 |
| Storage, for reads and reconnaissance | 6.44, 12.53, 11.18 | 1.65, 2.83, 2.57 |
| The same in µs a read | 33, 28, 28 | 5.2, 6.1, 5.7 |
| Fetches of replay | 0.63, 1.07, 0.90 | 0.61, 0.62, 0.52 |
| Checkpoints | 2.59, 2.08, 2.24 | 2.17, 2.27, 2.05 |
| Compactions | 0.82, 0.52, 0.46 | 1.01, 0.94, 0.23 |
| Loading the data | 83, 68, 71 | 75, 71, 76 |

A checkpoint gains on reading its old rows what it pays for updating the pages.

`go test ./internal/storage -run '^$' -bench 'Store/./(Get|Scan10R)' -benchtime 100000x` has 2 million rows. These are µs for one read, with one store reopened
for all variants. "First" is the first 100,000 point reads, which fill the cache.

| Large cache | First | Point read | Absent key | 10 rows |
|---|---|---|---|---|
| No range cache | 24, 20, 22 | 16.1, 14.1, 16.0 | 2.7, 3.9, 3.4 | 34, 35, 39 |
| One page a miss, in a B-tree | 50, 55, 57 | 16.6, 15.5, 12.9 | 5.5, 6.8, 5.3 | 16, 17, 16 |
| A flat index | 39, 46, 48 | 12.5, 11.5, 10.8 | 4.8, 3.9, 4.4 | 13, 13, 12 |
| **And 32 KiB a miss** | 32, 30, 27 | 6.1, 5.6, 5.2 | 4.0, 4.5, 4.5 | 8.7, 10.2, 8.5 |

| A tenth of the rows cached | Point read | The range cache's share of it, in a profile |
|---|---|---|
| No range cache | 20.0, 22.5, 24.6; later 22.6, 22.3, 19.8 | |
| Half of the memory | 25.1, 22.3, 24.7 | 16% |
| A sixteenth | 25.4, 25.2, 21.5 | 10% |
| **And fewer admissions** | 20.6, 20.5, 20.5 | 5% |

The sixteenth alone shows only in the profile. It stays because a filter that is not cached costs a disk read, which this benchmark does not have.
No cluster with data five times its memory was run. The adjacent reads were not timed alone in turn: reading slots took 1.40 and 1.33 s of the
last two cluster runs without them, and 0.78 and 0.65 with them.

## Wrong guesses

- A B-tree of pages would cost 0.5 µs. It took 4, in about 25 dependent cache misses.
- One page a miss would warm the cache quickly. Random pages leave small gaps, each of which costs a whole seek.
- A fill would cost four misses. It costs eight, because it cannot use the filters.

## What is left

- **The roofline of 1 to 2 µs is missed.** A hit has about twelve cache misses, half of them in the search within the page. Key
  prefixes beside the offsets would remove four. The version log's part of a read takes another 8 µs on this machine, spread over its index, the listed keys and allocation.
- **Writes take about 13 µs a transaction and zone, against a budget of 12**, in the first run: checkpoints 6.4, compactions 3.0, fetches 1.8 and the
  version log 1.8. Half of the rows were at home there, against a sixth with six regions, but compactions grow with the data. No function has more than a
  quarter of a checkpoint.

# Checkpoint storage

## Problem

A checkpoint holds 50,000 to 500,000 rows and must be atomic. Personal values live in a second store, so
that they can be purged without rewriting the rows, and two stores cannot commit together. Executors
call `Get` for every key of every transaction.

## Choices

- **Ingested tables.** A checkpoint is sorted, written as table files and ingested, which is one atomic
  manifest edit. A Pebble batch followed by `Flush` would also work, but holds a second copy of the data
  in a skiplist. That alternative was not measured.
- **Three steps across the two stores.** Add the new personal values, commit the rows, remove the values
  that lost their references. The first step stores the list of changed rows. Recovery filters each
  listed entry by the committed row, which finishes the checkpoint or undoes it with the same code.
- **A row cache without pointers.** 64 shards, each a ring of 32 KiB segments and a map from hash to
  offset. It caches absence. A fill is dropped if a checkpoint touched its shard since the miss. The
  [version log](version-log.md) has since replaced it.

## Measurements

`go test -bench Store ./internal/storage`: 2 million rows, default caches, a shared 32-core EPYC VM. The
four variants ran at the same time, twice, under the CPU profiler. Times are microseconds per operation
in each run; "read" bypasses the row cache.

| Variant | Read, present | Read, absent | Reverse scan of 10 rows | Checkpoint, per row |
|---|---|---|---|---|
| `DB.Get`, columnar blocks (Pebble's default) | 19.4, 17.7 | 14.9, 10.7 | 37.3, 48.8 | 3.9, 3.6 |
| Iterator with `UseL6Filters`, columnar blocks | 22.7, 18.6 | 7.7, 7.4 | 37.6, 42.4 | 3.9, 3.9 |
| `DB.Get`, row blocks | 18.5, 17.2 | 12.1, 12.3 | 47.2, 32.0 | 3.6, 3.4 |
| **Iterator with `UseL6Filters`, row blocks** | 17.4, 18.9 | 3.9, 3.9 | 24.9, 25.1 | 4.1, 4.0 |

A hit in the row cache took 1.1 to 1.5, including building a random key. The checkpoint time excludes
compactions. The scan figures are noisy: the last two variants run the same scan code, so the gain of
row blocks is not established to better than that spread. In the first variant's profile, 60% of a scan
was reading blocks, so the size of the block cache is the next thing to try.

## Wrong guesses

- Configuring bloom filters is not enough: `DB.Get` ignores them in the last level, which holds most
  rows, and every insert first reads an absent key.
- Pebble's switch to a new manifest is not safe if a crash keeps an arbitrary subset of the unsynced
  directory operations. The crash test found a marker that named a missing manifest, and the store
  failed to open. `lsm/marker_fs.go` adds the two directory syncs that order them.
- `MemFS.Link` takes its clone lock twice, so a concurrent `CrashClone` deadlocked the crash test. The
  test now excludes one while the other runs.

## Latency spikes

Checkpoints had random phases, so some nodes of a machine or of a quorum always coincided. All nodes also reached the compaction threshold in
the same interval. The phase now follows from the node ID, and each store draws its threshold from 6 to 10 batches. The effect on latency was not
measured: the machine was shared, and its noise exceeded the limits.

Commit `ca03b2b` starts the writeback of tables and slot files every 512 KiB, so that a log's sync queues behind less. It was dropped. In
`BenchmarkSyncDuringCheckpoint`, on the same busy machine, the p99 of a sync was 16, 16, 28, 11 and 12 ms without it, and 11, 20, 32, 13 and 9 with it.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Dropped tables and indexes

Each node deletes the rows and personal values of a dropped table or index in its first checkpoint after no open
snapshot and no pending transaction can read them. That is 3 s after the home has applied the DDL, or about 60 s with an open
transaction or a home that lags. A checkpoint deletes at most 100,000 such rows, and the next starts at once if more remain. As with any
deleted row, the bytes stay in the files until a compaction.

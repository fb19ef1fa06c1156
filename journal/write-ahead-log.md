# One write-ahead log for all Raft groups of a node

## Problem

A node of a six-region cluster holds up to eight groups, and the log is the only fsync on the commit
path. Personal sections must be in files of their own, so that deleting a file purges them. Recovery
must tell a torn tail, which is normal, from corruption, which must not go unnoticed.

## Decisions

**One frame for each job, one job at a time.** A job is everything that all groups have changed since
the last one. The next job starts only after this one is synced, so only the last frame can be torn,
and a valid frame after an invalid one proves corruption. Writing a new commit index without a sync
would break that argument, so it is not written at all until the next job.

**The personal file is synced concurrently, and the job is atomic.** If the last job's personal frames
are missing or invalid, recovery discards the whole job, none of which was acknowledged. Their
checksums stay in the personal file: a public file can outlive a purge, and a CRC of a short value
discloses the value.

**Each segment starts with a checkpoint** that holds all snapshots and lists the older segments with
their valid lengths. The first design deleted a prefix of the segments. That fails because the global
log can be idle for days with entries that may not be truncated, and would retain every later file.
Relocating such entries would need a second write path. With the list, any segment can be deleted, a
missing one is detected, and truncation needs no record of its own.

**Files are zero-filled 256 KiB ahead.** Pebble's `Preallocate` is `fallocate` with `KEEP_SIZE`, so
every append would still change the file size. `BenchmarkJob` writes one 500-byte entry, on ext4 on a
shared 32-core VM that was busy with other work:

| Files | Time for one job, three runs |
|---|---|
| Zero-filled | 407, 429, 453 µs |
| Appended | 529, 638, 645 µs |

The price is that small jobs write each block twice. Jobs of 64 KiB or more skip the zeros.

## Limits

- Corruption inside the very last job looks like a torn tail, and that job is discarded. The replica
  rejoins if another node remembers the acknowledgement (`log-rejoin.md`).
- The location of every retained entry is in memory (32 bytes, plus 24 in `batchlog`), so memory grows
  slowly while a region that is down prevents truncation.

## Relocation, after all

The list of segments was not enough. With one global write a second, a cut left an entry that may not be truncated in
every segment, so the bound on the other logs freed nothing. Relocation turned out to need no second write path: the
log's entries are marked unwritten at a segment start, and the checkpoint says that its earlier frames are void.

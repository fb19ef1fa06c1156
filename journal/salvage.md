# Exporting the rows of stopped nodes

**Problem.** `recover` refuses when no consistent state can continue: see [F143](bugs/bug-f143-recover-removes-last-checkpoint.md) and
[F098](bugs/bug-f098-all-checkpoints-corrupt.md). The disks then still held nearly all rows, and nothing could read them.

## Options

Only the last one was built.

| Option | Reason against it |
|---|---|
| Export the checkpoints alone | They are up to 10 s old, differ between the nodes of a zone, and hold values that the log has erased |
| A read-only mode of the node | It needs a quorum to start, changes its files, and cannot answer for a zone with one bad node |
| Run one `Executor` for each node in one process | It is exact while nothing is missing. But a transaction without its inputs blocks all later writers of its keys, also those whose write sets have whole rows |
| Choose one checkpoint for each bucket | Three checkpoints with damage in different blocks have every row between them |
| Execute the records serially, and give their writes to every checkpoint that lacks them | It reads each replica's rows, so three zones take three scans |

A checkpoint is not one position. The replay rewinds it to its pending records through the pinned versions, and takes from its outbox the inputs of the records
that it has finished and another has not. `TestSalvageReplaysTheLogsFromCheckpointsUnderLoad` fails without either.

## Decisions

- **No computed guess.** A program or an add on a row that may have missed a write is not applied. The result could be a value that never existed, and nobody could tell it from a real one.
- **A gap hides erasures.** The rows of `domicile.erasures` are keyed by time, so those in the outdated buckets are lost with the gap. The values behind a gap therefore need a flag.
- **Constraints follow the rows**, since rows of different positions may violate them. Subject links cannot: `CREATE TABLE` needs them. Orphans get files of their own.
- **Tolerant readers, not a copy-on-write file system.** The normal readers rewrite files when they open them, and stop at the first damage. An overlay would have solved only the first.

## What failed

- Bisecting a damaged key range took 94 s for five blocks, probably because Pebble searches each bad block for a flipped bit. Stopping once both directions give the same error took 0.6 s.
- One damaged block of a small level-0 table makes a scan fail for the whole table. Point reads get past it through the Bloom filter, and the single table files supply the keys.
- The first version used the single table files only if the log had no first batch. The global log pins segment 1, which has such batches, so the export was empty.
- The gateway refuses a `COPY` in which a shared value repeats a personal one, which would have failed a whole file. Such rows are now loaded in two steps.
- Exporting under the newest schema alone silently omitted the rows that a schema change had copied in lost batches (F475), and `NOT NULL` stopped the load after a lost backfill (F476).
  The earlier schema alone would omit the tables created since, so both are written.

## Cost

On a busy machine, three directories with 400,000 rows of two personal values each took 8 s to export, and 9 s to load. That is one run.

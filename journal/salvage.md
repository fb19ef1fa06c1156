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

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### The files

| File | Contents |
|---|---|
| `schema.sql` | Schemas, enums, tables, sequences, and the foreign keys by which rows belong to a data subject through their key prefix |
| `HOME/load.sql`, `HOME/*.csv` | The rows of one home, in files of up to 50,000 rows or about 4 MiB. Each file is one transaction. `domicile import` reads them too, and can resume |
| `HOME/*.shared.*.csv`, `HOME/*.personal.sql` | The rows in which a shared value repeats a personal one, which no single transaction may load. `load.sql` sets their personal values afterwards |
| `HOME/*.import.*.csv` | The rows that `psql` cannot read, such as one with the line `\.` in a text. Load them with `domicile import` |
| `post-data.sql` | Sequence values, defaults, indexes, the other constraints, routines, views, comments, roles and grants. It continues after an error, which means that outdated rows violate that constraint |
| `rows.csv` | The key of each row that may be outdated, is an orphan, or lacks a personal value. Such a value is exported as NULL |
| `transactions.csv` | The logged transactions that are not wholly applied, and the cross-border ones whose outcome the files do not prove |

A column loses `NOT NULL` if it has an erased or missing value. Idempotency keys, `domicile.erasures` and the list of backups are not exported,
so the new cluster's erasures do not reach the old cluster's backups.

### What it recovers

The command replays the logs of all directories, including their uncommitted ends, from each checkpoint. It skips damaged blocks and log frames, and takes each
row from any checkpoint that has its current version. If a checkpoint cannot be opened, it reads the single table files.

A row is *outdated* if it may have missed a write, because no file has that batch or that block. It is exported in its last known version, even if it was deleted since.
A later write set, also that of a cross-border transaction with all its verdicts, makes the row current again. A program or a bounded add that needs an outdated row is not applied, so a transaction may be only partly in the export.

A cross-border transaction that was in doubt at the end of the logs counts as committed if all its logs hold it, and otherwise as aborted.

A schema change may have dropped a table or a column whose copy the files lack, as `ADD PRIMARY KEY` or a copy and swap does. The command then writes two exports, and says so.
If a home's log ends before that change, the main one has the schema from before it, and `later-schema/` has the newest. If only an outdated checkpoint has missed it, the second one is `earlier-schema/`.

### Several regions

Each export has the shared columns of all homes. To keep the personal values of several regions, run the command in each one, and run each `HOME/load.sql` there,
through a gateway of that region. Take the other scripts from one export, and run `post-data.sql` last.

`rows/`, `log/` and `membership` hold no personal value, so you may copy those of another region's nodes, and pass them as further data directories. They supply the
shared data that this region has lost. Exports that have read the same logs agree on every cross-border transaction. Otherwise those of the last moments may be in only one.

### Limits

- The logs from the oldest checkpoint on, and the rows that they write, must fit in memory.
- The output directory also needs temporary space for an index of the personal values, and for a copy of the rows if some bucket has no intact checkpoint.

# Staged schema changes

## Problem

A global record may touch no homed row, so that the catalog is constant within an era and a cut-off region
can go on. Three things followed. `BEGIN; ALTER ...; INSERT INTO migrations ...; COMMIT` got 0A000, as did
`pgbench -i` (`BEGIN; TRUNCATE; COPY; COMMIT`). `CREATE INDEX` committed its definition first, so a failed
build left the rest of its transaction committed. And the client's gateway ran all backfill steps, so a
unique index on personal values of two homes could be built nowhere.

## Options

Only the last was built; the others failed on paper.

1. **Commit the DDL, then the rows, and undo the DDL on failure.** Others see the schema without the rows, and
   a dead gateway leaves it so.
2. **Shadow tables.** Copy each written table to a new relation, and swap the IDs in one global record. No
   second commit point, but a one-row insert costs a copy of the table, and an erasure during the copy must
   find both.
3. **Apply the DDL at once, locked, with an undo image.** The serial position is that of the homed record.
   Every changed table must be locked, even for `ADD COLUMN`, and a lookup of a dropped name must wait too.
4. **Stage, and serialize at the publication.** The old catalog stays true until the last step. Only the
   tables whose *rows* the transaction uses are locked, so `ADD COLUMN` on a hot table plus an insert into
   `migrations` blocks only `migrations`.

The stage holds the catalog rows that the gateway computed, not the statements. The homed record runs the
DDL again on the old catalog, with its global writes discarded, because the statements between two DDL
statements need the definitions in between. It ends by comparing catalog versions.

There is one stage at a time, and it conflicts with all other DDL. Relation IDs come from one counter, and
the homed record's keys hold them, so a stage cannot be rebased.

## Measurements

Three regions (eu, us, in) with the `zalenta` round trips, on one machine at load average 58, one run each:

| Transaction | Time |
|---|---|
| `ADD COLUMN ... DEFAULT 1` | 0.49 s |
| `ADD COLUMN` and an insert | 0.96 s |
| `CREATE INDEX` on 20,000 rows | 1.8 s |
| `pgbench -i`: load; three primary keys | 5.0 s; 5.1 s |

## Wrong guesses

- A conflict between two changes was a plain 40001. A dry run treats that code as "a value was erased, run
  again", so the loser spun for ever. It showed only when two suites of the differential test ran DDL at
  once, as a hang in one run of two or three.
- "A dry run that leaves no pending work can go to the global log as it is." If another gateway creates the
  table first, `CREATE TABLE IF NOT EXISTS; CREATE INDEX` leaves an index that nothing builds. Replay now aborts.
- Filling a new column through the ordinary update path rewrites the row with the staged definition. That
  nulls a column that the same change drops, although the change may yet be discarded.

## A cut during a backfill

A cut during `CREATE INDEX` gave 55P03 to every local insert. Concurrent writers made the last step stale, its
retries widened the index entries that it writes to the index's tail, and that step then waited behind one row
in doubt. Inserts alone did not reproduce it (0 of 2 cuts), since widening needs a key that has moved. With
one client updating the indexed column, it happened in 4 of 4 cuts made after the fourth stale guess.

A step is now widened only in read mode, which blocks nobody (0 of 4). It must then need no new write, or it
would starve. So it only reads an entry that a writer has added, and its first reconnaissance fixes its last
key, so that deletions pull no further row into it.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### DDL with other statements

A statement that waits for a schema change does so until `lock_timeout` (55P03) or `statement_timeout`. An
interactive transaction that has already read a row gets 40001 after the wait.

| Subject | Behavior |
|---|---|
| Locks | The tables that the transaction's other statements use, and those that reference them, are locked during `COMMIT` only. In the example those are `riders`, `trips` and `migrations` |
| `global` tables | Writes to one that the transaction reads or alters wait during `COMMIT`. Reads continue |
| Deferred calls | Those that the transaction defers run after its DDL has taken effect |
| Validation | A table that those statements use is indexed and validated inside the transaction, within its limits. So is one whose new column draws from a sequence that they use or change or that outlasts a later `TRUNCATE` or `DROP` of those values, or whose new default or `CHECK` calls `current_setting`. A unique index on personal columns then works only if all values are in the gateway's home. Any other table is done in steps at `COMMIT`, which reports its errors |
| Dropped constraints | A constraint is validated even if a later statement drops it, its column or its rows. That happens in steps at `COMMIT`, or inside the transaction if it needs a new column's volatile default or a new primary key |
| `currval` and `lastval` | They see the values that fill a new column, in the order of the statements. After a fill in several homes they return the last value of one, the gateway's if it has rows. A `lastval` before `COMMIT` uses the sequence |
| Size | The transaction writes at most 64 MiB |
| Other DDL | Waits while a change that needs rows is in progress. An interactive transaction with DDL and rows gets 40001 if other DDL changes a table that it has used, or overtakes its `COMMIT` nine times. After a savepoint, a personal result, `setval`, `set_config`, an advisory lock, or a fill or validation of a table whose rows it uses, any other DDL can do so. One that is sent whole is retried |

### Failures

| Event | Result |
|---|---|
| A row violates the constraint, a needed home is unreachable (55R01), or the client cancels | Nothing of the transaction is applied |
| The gateway stops | Other nodes publish or discard the change within about 15 s. The change is published only if the transaction's rows were committed |
| The gateway's region is cut off | The majority does the same within seconds. The client gets 55R01 or 40003, or waits for the heal |
| A cut leaves a row in doubt while it is being indexed or validated | The change waits for that row, or fails. Writes that change the index entries of the pending step get 55P03 until the heal. New rows are not affected |

### How it works

A global transaction cannot touch homed rows, so a change that needs them is
*staged* (`sql/catalog/staging.go`). Its gateway drives (`frontend/schemachange/commit.go`) these steps:

1. **Stage.** The new definitions enter the global log without taking effect. Other transactions see the
   old ones, with the new constraints enforced and the locks set.
2. **Validate.** Each home passes over its own rows in local transactions. So a region indexes its own
   personal values, and all regions work at once.
3. **Commit the rows.** One record runs the whole transaction in its homes, and marks the change as
   committed in home `world`, where the majority side of a cut finds the outcome. A transaction with only DDL on homed tables skips this step.
4. **Publish.** The definitions take effect and the locks end. The transaction's position in the serial order
   is here: since step 1 nobody else could use the rows that it read or wrote.

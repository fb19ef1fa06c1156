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

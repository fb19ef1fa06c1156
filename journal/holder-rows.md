# Holder rows

## Problem

Program version 3 inferred whether a key in a backup and the same key in the cluster were one subject. It recorded deletions, truncations and the keys that a
restore had lost, and compared backups with each other ([erasure-identity.md](erasure-identity.md)). About 20 open bugs were gaps in those records, and each fix opened another.

## Decision

Record the insertion instead. It is the only event that creates a subject, and every backup carries the record with the row, so no history has to be compared.

| Option | Why not |
|---|---|
| The ID in the subject's row | A deletion loses it, and an erasure after a deletion is the common case. The model's mutant `id_stored_in_row` tests this |
| The transaction's reference owner as the ID, as first designed | Only the record has it, not the program. Adding it would cost every transaction 10 bytes. The program has its start time and a random seed already, and the time lets an error say when a holder was inserted |
| A random table generation, as first designed | A staged schema change runs its DDL more than once. Its start time is the same in each run |
| A generation for every table | A child's target names the root's holder, so it changes with the root. Only roots need one |
| No holder rows once a table loses its personal columns | Its backups still have values, and a stale holder row would merge two subjects. `Table.KeepsHolders` continues them |
| `Table.Subject` as the root | It is not updated when the root itself gets a subject link. `GetHolderSource` follows the links |

A deletion and an insertion in one transaction keep the holder, and a deletion writes nothing. So the transaction keeps its deleted keys in memory. A plain set is wrong: after
`INSERT`, `DELETE` and a rollback to a savepoint, or the same in a branch that the reconnaissance only probes, a later `INSERT` would keep the former holder. `eval.KeySet` rolls back with both.

## Cost

`BenchmarkSubjectInsertion` replays 100 insertions into a table without indexes, on a 2.8 GHz Xeon, three runs each:

| Table | Time | Record | Allocations |
|---|---|---|---|
| Without holder rows | 60, 61, 62 µs | 1,571 bytes | 106 |
| With holder rows | 104, 119, 125 µs | 3,271 bytes | 306 |

Through `psql`, on three nodes of one region, with 100,000 subjects of one personal column and no index. The builds ran alternately:

| Build | Sorted `COPY` | Deleting them one by one, with a backup |
|---|---|---|
| `74db538` | 1.44, 1.11, 1.03 s | 2.65, 2.52, 2.08 s |
| With holder rows | 2.90, 2.32, 2.42 s | 0.70, 0.86, 0.92 s |

The `COPY` has twice the keys, and they alternate between two relations, so the gateway also loses its fast path for sorted keys. A table with an index never had that path.
Wider tables, storage and checkpoints were not measured.

## What version 3 could do, and this cannot

If `cards` replaces a table that had no subject key, version 3 matched the old table's rows by the keys of the rider's present and former cards. That needed a record of each deletion.
Matching only the live cards would miss the deleted ones silently, so such an erasure now gets 55000 until its caller passes `'current'` or deletes the backup.

## Version 3

`internal/sql/erasure/legacy` has the inference, for logged programs and for the conversion of backups. `TestVersion3KeepsItsRecordsOfSubjects` hashes the results, rows and footprints of
4,800 random steps, against a digest from the released code.

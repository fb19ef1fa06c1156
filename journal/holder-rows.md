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

A row that is older than its table's generation has no holder row, and a continuous backup from before that generation has not registered it. From cluster version 5, its deletion writes a row under the negated generation,
which only the rule of erasure reads ([F1825](bugs/bug-f1825-erasure-destroys-unregistered-holder.md)).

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

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Holders

A key may be inserted again after its row is gone. The statements are the same whether the new row is the same person or another, and a
backup may still have the earlier one. So the cluster tells the two apart: a *holder* is one insertion of a key.

| The key | Its holder |
|---|---|
| Is inserted after a `DELETE` or `TRUNCATE`, or after a restore has lost it | Is new |
| Is updated, or is deleted and inserted in one transaction | Stays |
| Is deleted, or its table is truncated or dropped | Stays the last holder until the next insertion |
| Is a `uuid` | Never changes |
| Is in a table that gains or loses the foreign key of its key prefix | Is new, for every key of that table |

Rows under a subject's key prefix, such as trips, have the holder of that subject. A row with a declared key outside its primary key, such as a card, is a holder itself, and
a backup loses its values with the erasure of either the card or its rider.

`domicile.erase` means the key's last holder in this cluster. If the cluster knows none, it means the only one that the backups have in that table. If a backup has
any other holder that is not erased, in that table or a related one, the call gets 55000, and you say whom you mean.

### Related tables

Two tables are *related* if one may have replaced the other since a backup. That shows neither that they have the same subjects nor that they do not, so
a name only raises the question, and never selects a holder.

| Since the backup | Result |
|---|---|
| The table was renamed | It is the same table. Erase by its new name |
| The table was dropped | Erase by its last name, or by its name in the backup. If several have had that name, add the `#` suffix that the error shows |
| Another table has had one of its names before it, as in a copy and swap | They are related, unless the other still has the name that it has in the backup. A continuous backup counts as having every table that is created after its start |
| Its key prefix referenced a table that is now dropped | They are related |
| A table under its key prefix has replaced one that belonged to no subject, and their key columns have the same name | The replaced table is related to the subject's |
| Any other table that belongs to it has replaced one that belonged to no subject | Nothing says whose rows those are. Until you delete the backup, `domicile.erase` and `'both'` get 55000. Erase those rows by their own keys, and pass `'current'` |

### Cost

Inserting a subject or a card writes one more row of about 30 bytes, on the same node, and reads nothing more. That adds 17 bytes to the transaction's
log record and about 0.6 µs to its replay (`go test ./internal/sql -run '^$' -bench SubjectInsertion`, on a 2.8 GHz Xeon). A sorted `COPY` into a narrow table
without indexes, the worst case measured, takes about twice as long. Updates, deletions, rows under a key prefix and tables
whose erasure reaches no personal column cost nothing. The nodes delete that row within about 12 hours once neither the table nor a backup has the key.

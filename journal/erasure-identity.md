# The identity of tables across backups

## Invariant

Once an erasure is acknowledged, a restore of any earlier backup lacks every value of its subject, and has every other value. The
only exception is a table that the cluster still has under its name in the backup, and that the erasure has not changed there either.

## Mechanism

A table keeps one identity for life. Two tables have the same subjects only if a statement has said so:

- one referenced the other by its key prefix, and that one is dropped;
- one was dropped under the name that the other has, which the released manual equates with `TRUNCATE`. If the other got it by a rename, a backup must have both;
- the caller of the erasure answers `'both'`.

Names decide nothing else. They only raise the question: one backward pass over the catalog's history finds the tables that the erased
one may have replaced. If one of them was renamed or dropped after a backup, the erasure gets 55000, or stays undecided in a deferred call.
A dropped table has a unique name, so every question has a right answer.

## Rules that this replaced

| Rule | How it failed |
|---|---|
| A renamed table is unrelated while the subject has values in it | A swap by renames leaked |
| A dropped table is related if the backup has it under the erased name | A rename and a drop of an unrelated table lost values |
| A renamed live table is related if the erased one references it | The backup lost values that the cluster kept |
| A rename that is reverted inherits nothing | The property test found a leak: a table returns to its staging name after a swap |

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Compare the values in both tables, or test whether a sequence drew the key | Both guess. A value may have changed, and a reload may draw the same keys |
| Refuse the DDL | Migration tools could reuse no name while a backup exists |
| Remember the first answer | An answer about one key would silently decide all others. A declaration for the whole table would be right, but is a new feature |

## Test

`TestErasureRemovesExactlyItsSubjectAfterRandomMigrations` knows which tables have the same subjects, and answers each 55000 truthfully.

# After a copy and swap, a restore returned erased values

- **Found by** the `operator` and `privacy` testers.
- **Symptom:** the backup had `riders` and `riders_new`, and an erasure after the swap reached only the second.
- **Cause:** a match by identity replaced the match by name, and an erasure in a dropped table had only a name.
- **Fix:** an erasure has several roots: its table, the dropped tables of its name, and the dropped tables that those referenced by key prefix or replaced by name. Following every name that two tables ever shared was rejected: a staging name such as `tmp` would join unrelated tables.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup`.
- **Cost:** see the history in `bug-f011-reused-table-name.md`. Erasures of the earlier release are not repeated.

## Faults that the `restores` tester found in this fix

- **Regression:** a shared temporary name did join unrelated tables. A table that goes back to its earlier name now inherits nothing. If the dropped table got the name by a rename and no backup has it under that name, the erasure gets 55000 while a backup has the table. Test: `TestErasureReachesExactlyItsSubjectInABackup`.
- After a swap by renames, a drop of the old table and another rename of the new one, a restore returned the erased value. That erasure now gets 55000 too. The same test has it.

## Faults that the `repairs` tester found in this fix

- **Regression:** a swap through a staging name destroyed the backed-up values of an unrelated dropped table of that name. A name that the erased table has left now never selects a table: the erasure gets 55000. So does one after a drop, a creation and a rename, which is the same DDL.
- A restore returned erased values if the backup fell between a swap and the drop, or preceded a rename and a swap. One rule replaces the special cases: every earlier holder of one of the table's names is ambiguous while a backup has it under a name that the erasure does not select.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup`. **Cost:** more refusals, also for unrelated tables, until those backups are deleted.
- A [later design](../erasure-identity.md) replaced these rules.

## Gaps that the `identity` tester found

- A table that was replaced and then got a key to the subject was missed. The tables below the erased one now get the same classification. Test: `TestErasureReachesExactlyItsSubjectInABackup`.
- After a restore to before a copy, the newer backup kept the value. See [F192](bug-f192-reused-name-in-newer-backup.md).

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

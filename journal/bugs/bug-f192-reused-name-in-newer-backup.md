# After an older restore, an erasure destroyed an unrelated table's value

- **Found by** the `identity` tester. `bd2cc5f` does not have it.
- **Symptom:** `users` had become `staff` in a newer backup, beside a new `users`. Erasing a staff member removed the value of both.
- **Cause:** a table that the restored cluster never had passed for one that was dropped under its name.
- **Fix:** a backup's summary lists each table's possible predecessors. If the backup has the erased table, or a possible successor of it, the erasure gets 55000.
- **Test:** `TestErasureRemovesExactlyItsSubjectAfterRandomMigrations` (removed), which now restores too. It also found that two histories could give dropped tables one unique name.
- **Cost:** more refusals after the restore of an older backup.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestErasureTellsTheHistoriesOfRestoredClustersApart` and `TestErasureReachesExactlyItsSubjectInABackup`. That was judged by subject, without bringing the bug back.

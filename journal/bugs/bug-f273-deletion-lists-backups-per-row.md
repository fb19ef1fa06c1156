# F273: a large `DELETE` listed the backups for each row

- **Found by** the fixer of F015, as a regression of that fix.
- **Symptom:** Without a backup, deleting 900,000 subjects took 8 to 10 s on a loaded machine, near the default timeout. `bd2cc5f` took 4 to 6 s.
- **Cause:** `recordKeyRelease` cached the list of backups only if it had one. The scans took 1.96 s of the statement's 4.40 s of CPU.
- **Wrong guess:** `checkUnmodified` was suspected. It takes 0.85 s, and 0.97 s on `bd2cc5f`.
- **Fix:** A statement remembers an empty list.
- **Test:** `TestDeletionListsTheBackupsOnce` (removed).
- **Remaining cost:** In alternating runs on a loaded machine, the deletion took 6.0 s twice before the fix, 4.8 to 5.0 s in three runs after it, and 3.8 to 5.0 s in five runs on `bd2cc5f`.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current test is `TestDeletionTouchesNoSystemRow`. That was judged by subject, without bringing the bug back.

# After an older restore, an erasure read an unrelated column of a newer backup as the owner

- **Found by** the `restores` tester.
- **Symptom:** erasing rider 1 destroyed the backed-up value of every card with `level` 1.
- **Cause:** a link names its column by field number, and the restored cluster assigned a number that the newer backup had used.
- **Fix:** a restore records each table's field count in the catalog's history. In a backup of another history, a later column is found by its name. Skipping the used numbers was rejected: a repeated migration would then miss the rows that only the newer backup has. A restore by an earlier release left no such record, so the columns of that release's tables are found by name in every inherited backup.
- **Test:** `TestErasureTellsTheHistoriesOfRestoredClustersApart` and `TestOwnerColumnOfAVersion2TableIsFoundByNameInAnInheritedBackup`.
- **Cost:** one catalog row for each restore, and a column name for each link of a pending erasure. If such a column was renamed and declared after the backup, erasures find its rows only through the cluster's present and former ones.

## Finds of the `archives` tester

- **Regression:** the same loss followed a `recover` that lost a column and a backup's registration. The new registration now records a restore point first. A column that is added before that, in the first seconds or while the directory is absent, is covered because the purge finds every owner column of such a backup by name. Tests: `TestErasureIgnoresABackedUpColumnThatRecoverHasLost` and `TestColumnThatPrecedesTheRecordOfADivergenceIsFoundByName` (removed).
- **Regression:** renaming the owner column of an earlier release's table disabled the owners in inherited backups. The number now counts in a backup that this cluster was restored from, and in one that has the same link. Test: `TestRenamedOwnerColumnOfAVersion2TableIsFoundInAnInheritedBackup`.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current test is `TestRestoreWithAnUnknownTimeHasNoLaterColumnAsAnAncestor`. That was judged by subject, without bringing the bug back.

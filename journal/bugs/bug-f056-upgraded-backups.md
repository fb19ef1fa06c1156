# After an upgrade, erasures missed renamed and dropped tables in old backups

- **Found by** the `operator` tester.
- **Symptom:** a pending erasure of `e670546` got `purged_at` without reaching the backup, and a dropped table's name got 42P01.
- **Cause:** that release stored neither table identities in erasures nor tables in registrations.
- **Fix:** such an erasure gets its reach from the catalog before it enters a ledger. The history knows dropped tables, and nodes rewrite each registration whose tables differ from its backup's.
- **Test:** `TestErasureOfEachVersionFindsItsTableInABackup` and `TestErasureOfADroppedTableNeedsNoBackupSummary`.
- **Cost:** a few global writes for each backup after the upgrade.

## Faults that the `repairs` tester found in this fix

- **Regression:** until a registration was rewritten, its tables had no identities, so an erasure after a swap spared the old table without 55000. Such a registration now matches an older table whose present name it lacks. Matching every table would refuse most erasures after an upgrade. Test: `TestErasureDetectsASwapInASummaryWithoutIdentities`.
- **Cost:** until the rewrite, an unrelated older table that was renamed after the backup causes 55000 too. **Still open** until the rewrite: a backup that has yet another table under the old table's present name.

## Renames and drops that an earlier release ran

- The history lacks them, so an erasure missed a table that its own had replaced. If the history does not explain what became of a backup's table, each newer table of that release [may have replaced it](../erasure-identity.md), and its erasures get 55000. Test: `TestErasureDetectsASwapThatVersion2HasRun`.
- **Cost:** an unrelated table of data subjects that the earlier release dropped causes that error too, until the backups that have it are deleted.

## Gaps that the `identity` tester found

- A second copy after the upgrade hid the first, so the rule now covers every predecessor. Until a registration is rewritten, a name in it that the cluster does not know gets 55000, also with `'both'`. Test: `TestErasureDetectsACopyOfVersion2AfterASecondCopy`.

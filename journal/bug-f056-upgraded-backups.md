# After an upgrade, erasures missed renamed and dropped tables in old backups

- **Found by** the `operator` tester.
- **Symptom:** a pending erasure of `e670546` got `purged_at` without reaching the backup, and a dropped table's name got 42P01.
- **Cause:** that release stored neither table identities in erasures nor tables in registrations.
- **Fix:** such an erasure gets its reach from the catalog before it enters a ledger. The history knows dropped tables, and nodes rewrite each registration whose tables differ from its backup's.
- **Test:** `TestErasureOfEachVersionFindsItsTableInABackup` and `TestErasureOfADroppedTableNeedsNoBackupSummary`.
- **Cost:** a few global writes for each backup after the upgrade.

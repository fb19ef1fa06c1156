# A take-over missed the backups that followed the restore

- **Found by** the `operator` tester.
- **Symptom:** a restore of the old cluster's final backup returned a value that the successor had erased.
- **Cause:** the inherited set was fixed at the start of the restore.
- **Fix:** the take-over registers every unknown backup of the lineage, and advances the sequences past it. `restore --take-over` ends with the same step. A backup that the old cluster starts even later needs another take-over, and lacks the erasures that were purged before it.
- **Test:** `TestSuccessorAccountsForEveryBackupOfTheEarlierCluster`.
- **Cost:** the take-over reads the adopted backups, and needs every region's directory.

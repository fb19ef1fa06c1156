# A drill deleted production's backups

- **Found by** the `operator` tester.
- **Symptom:** `backup delete --force` on a drill removed the files of a backup that the drill had forgotten or never known.
- **Cause:** only backups that were registered as read-only were protected.
- **Fix:** each cluster has an ID, which its backups carry. A node deletes files only if its registry marks that backup as deleted, or if its own cluster wrote them. The command says `unregistered` when files may remain.
- **Test:** `TestDrillDeletesNoBackupOfAnotherCluster`.
- **Cost:** an unregistered backup of an earlier release, or of a cluster that is gone, must be removed with `rm`. Backup files and commands are at version 3.

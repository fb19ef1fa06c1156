# After `recover`, a backup left the purge

- **Found by** the `operations` tester.
- **Symptom:** a restore returned a value whose erasure had `purged_at`.
- **Cause:** the registration was among the lost commits.
- **Fix:** a backup's header has the cluster ID. Nodes scan the directory, and register again any backup of their cluster that the operator has not forced out. Sequences are not advanced past such a backup, and backups of earlier releases have no such ID.
- **Test:** `TestBackupStaysUnderThePurgeAfterRecover`.
- **Cost:** each node reads the header of every backup once more in each pass of the purge.

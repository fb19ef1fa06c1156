# An interrupted backup stopped `purged_at`

- **Found by** the `operator` tester.
- **Symptom:** no erasure of the region was reported as purged until the backup was deleted.
- **Cause:** the purge waited for the rows that name the owners of the rows already written, and nothing told it that they would never come.
- **Fix:** an export that fails marks its backup as abandoned, and so does a purge that has waited two minutes for a segment. Such a backup can no longer get a manifest, so the purge removes all its values.
- **Test:** `TestAbandonedBackupDoesNotBlockThePurge` and `TestAbandonedBackupIsNeverCompleted` (removed). The two-minute timeout has no test.
- **Cost:** a backup that writes nothing for two minutes while the purge needs its rows fails.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current test is `TestTakeOverFencesTheFormerOwnerAndAbandonsItsBackup`. That was judged by subject, without bringing the bug back.

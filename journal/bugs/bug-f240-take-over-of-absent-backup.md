# The take-over forgot an absent backup

- **Found by** the `tombstones` tester.
- **Symptom:** a backup was unmounted during the take-over. Its restore returned a value that the successor had erased.
- **Cause:** the fix of F220 took absence for deletion.
- **Fix:** a deletion leaves a marker in the directory. Without one, the take-over is refused and names the backup.
- **Test:** `TestTakeOverDoesNotForgetAnAbsentBackup` (removed).
- **Cost:** one empty file for each deleted backup. One that an earlier release has deleted since the restore needs `backup delete --force`.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current test is `TestErasureReachesABackupThatIsAbsentAtTheTakeOver`. That was judged by subject, without bringing the bug back.

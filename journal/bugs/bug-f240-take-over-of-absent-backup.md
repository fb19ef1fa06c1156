# The take-over forgot an absent backup

- **Found by** the `tombstones` tester.
- **Symptom:** a backup was unmounted during the take-over. Its restore returned a value that the successor had erased.
- **Cause:** the fix of F220 took absence for deletion.
- **Fix:** a deletion leaves a marker in the directory. Without one, the take-over is refused and names the backup.
- **Test:** `TestTakeOverDoesNotForgetAnAbsentBackup`.
- **Cost:** one empty file for each deleted backup. One that an earlier release has deleted since the restore needs `backup delete --force`.

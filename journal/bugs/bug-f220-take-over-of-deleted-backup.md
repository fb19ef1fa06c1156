# The take-over adopted a deleted backup

- **Found by** the `upgrades` tester.
- **Symptom:** the earlier cluster deleted an old backup after the restore. After the take-over, every erasure got 40003.
- **Cause:** the take-over made every inherited registration its own.
- **Fix:** it unregisters one whose files are in no region, if every directory has the marker of its deletion (F240).
- **Test:** `TestTakeOverOmitsABackupThatTheEarlierClusterHasDeleted`.
- **Cost:** none.

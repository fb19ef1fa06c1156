# F394: an adopted backup of another branch counts as the former holder's

- **Found by** the `takeovers` tester, without any fault.
- **Symptom:** `monday` and `tuesday` have Ann. B restores `monday` and takes `wednesday`. C restores `tuesday`. B completes `thursday`, reuses Ann's key and takes `friday`, and C takes over. `'current'` gets `purged_at` and leaves Ann in `thursday`, and `'former'` gets 55000.
- **Cause:** `thursday` does not descend from `tuesday`, so `findLastListedBackup` stops before it, and it counts as diverged. Before the fix of F361, that needed a `thursday` that started after the restore. Now one that runs during it suffices.
- **Fix:** none was attempted, for lack of time.
- **Test:** the expected failure `eraseRestoredHolderInAdoptedBranch`, whose backup starts after the restore.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): backups are never compared, and one secret serves a holder in all of them. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.

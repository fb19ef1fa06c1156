# F395: `'current'` before the take-over misses an adopted backup

- **Found by** the `takeovers` tester, without any fault.
- **Symptom:** `monday` has Ann, and `tuesday` has Bob under her key. B restores `monday` and takes two backups. C restores the first, and B completes `thursday`. C erases Ann with `'current'`, and then takes over. The erasure gets `purged_at`, and `thursday` still restores her name.
- **Cause:** the pending erasure stores `keyLosses` and `comparedTimes` as of its commit, so `hasLostHolder` counts `thursday` as diverged. The take-over revises only erasures whose key is reused in the adopted backup. Before the fix of F361, that needed a `thursday` that started after the restore. Now one that runs during it suffices.
- **Failed attempt:** df06ed0e, reverted. If the adopted backup descended from the restored one and had not reused the key, the take-over added it to the erasure's `comparedTimes`. On 9 seeds of random histories, it and the fix of F393 reduced the wrong keys from 58 to 39.
- **Why it was reverted:** the `drills` tester showed that the test for reuse misses an erasure that names a child table, or a table that the earlier cluster has dropped and created again ([F398](bug-f398-erasure-before-take-over-misses-reuse.md)). `'current'` then destroyed another holder's values in the adopted backup, which is worse than keeping a value. Another attempt must fix F398 first.
- **Test:** the expected failure `eraseCurrentHolderBeforeTakeOver`, whose backup starts after the restore.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): backups are never compared, and one secret serves a holder in all of them. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.

# F395: `'current'` before the take-over missed an adopted backup

- **Found by** the `takeovers` tester, without any fault.
- **Symptom:** `monday` has Ann, and `tuesday` has Bob under her key. B restores `monday` and takes two backups. C restores the first, and B completes `thursday`. C erases Ann with `'current'`, and then takes over. The erasure gets `purged_at`, and `thursday` still restores her name.
- **Cause:** the pending erasure stores `keyLosses` and `comparedTimes` as of its commit, so `hasLostHolder` counts `thursday` as diverged. The take-over revised only erasures whose key is reused in the adopted backup. Before the fix of F361, that needed a `thursday` that started after the restore. After it, one that ran during the restore sufficed.
- **Fix:** if the adopted backup descends from the restored one and has not reused the key, the take-over adds it to the erasure's `comparedTimes`. A backup of another branch is still missed, as in [F394](bug-f394-restored-holder-in-adopted-branch.md).
- **Test:** `TestErasureOfCurrentHolderReachesABackupAdoptedLater`.
- **Cost:** the internal call `mark_undecided_erasures`, which no release has, gets a fourth argument.
- **Comparison:** on 9 seeds of the tester's random histories with erasures before the take-over, this fix and that of F393 reduced the wrong keys from 58 to 39. None was worse, and 2 calls got a new, needless 55000. The remaining keys were not classified. They include plain erasures that destroy another holder's values, with and without the fixes.

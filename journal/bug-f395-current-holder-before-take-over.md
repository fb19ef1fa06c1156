# F395: `'current'` before the take-over misses an adopted backup (open)

- **Found by** the `takeovers` tester, without any fault.
- **Symptom:** `monday` has Ann, and `tuesday` has Bob under her key. B restores `monday` and takes two backups. C restores the first, and B completes `thursday`. C erases Ann with `'current'`, and then takes over. The erasure gets `purged_at`, and `thursday` still restores her name.
- **Cause:** the pending erasure stores `keyLosses` and `comparedTimes` as of its commit, so `hasLostHolder` counts `thursday` as diverged. The take-over revises only erasures whose key is reused in the adopted backup. Before the fix of F361, that needed a `thursday` that started after the restore. Now one that runs during it suffices.
- **Test:** the expected failure `eraseCurrentHolderBeforeTakeOver`, whose backup starts after the restore.

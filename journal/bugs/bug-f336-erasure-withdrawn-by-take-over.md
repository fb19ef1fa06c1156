# F336: a take-over withdrew an acknowledged erasure from the adopted backups

- **Found by** the `successors` tester, as a regression of two fixes of [F015](bug-f015-reused-key.md).
- **Symptom:** the earlier cluster takes a backup and deletes the restored one. The successor erases a rider and takes over. The erasure lost `acknowledged_at` and stayed pending, and the adopted backup restored the name. A rider with an updated value got 55000. No key was reused.
- **Cause:** without the restored backup, a key counted as reused unless its row shared a reference with the backed-up one. An erasure or an update removes those references.
- **Fix:** that comparison is undone, also for `recover`. Exempting rows without references would still refuse every updated rider.
- **Test:** `TestErasuresReachAnAdoptedBackupWithoutTheRestoredOne`.
- **Cost:** that case of F015 is open again.

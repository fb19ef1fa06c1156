# F337: a take-over counted a backup of the current holder as the former holder's

- **Found by** the `successors` tester.
- **Symptom:** the earlier cluster takes `tuesday`, reuses keys and takes `friday`. After the take-over, `'current'` left the value in `tuesday`, and `'former'` destroyed the live subject's value there. A mark of reuse from an earlier restore had the same effect.
- **Cause:** `MarkKeyLost` added each adopted backup to an existing lost key without looking for its holder, and visits backups in the order of their names.
- **Fix:** a backup that descends from the restored one, and has not replaced the key, has the restored holder. It is not added while that holder is live. Any other backup still is, because its history may have given the key to another subject.
- **Tests:** `TestTakeOverTellsTheHoldersOfAdoptedBackupsApart` and `TestRestoredReuseMarkDoesNotApplyToAnAdoptedBackup`.
- **Limit:** the fix needs the restored backup. Without it, the take-over cannot tell holders apart, as [F015](bug-f015-reused-key.md) says.
- **What remains** is [F339](bug-f339-holder-deleted-before-take-over.md) and [F340](bug-f340-several-adopted-backups.md).

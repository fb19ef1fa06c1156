# A restore applied a deferred erasure to values that were written after it

- **Found by** the `runbooks` tester, with a backup that was slow to take its position.
- **Symptom:** deferred calls erased a subject and stored a new name between a backup's registration and its position. A restore 5 s later returned NULL for those names.
- **Cause:** a restore skips a committed entry that precedes the backup. The tentative entry of the same erasure has no such position, and counted until it was settled.
- **Fix:** that of [F327](bug-f327-deferred-erasure-that-the-replay-skips.md), whose commit cancels the tentative entry. The tester's script fails before it, and holds with it.
- **Test:** `TestRestoreKeepsValuesThatFollowADeferredErasureBeforeTheBackupPosition`.
- **What remains** is [F010](bug-f010-failed-deferred-erasure.md).

# F932: a deferred or unchecked erasure erases the wrong holder

- **Status:** Fixed.
- **Found by** the tester of the admitted limits.
- **Symptom:** A backup had Alice as rider 42, and Bob had the key now. Her erasure cleared his live values if it was deferred, or if the backup volume was absent.
- **Cause:** A deferred call stored its tentative entry without asking, and a client's erasure committed after any failure of the check.
- **Fix:** The deferred call asks first, and fails with 55000. Without an answer from the repository, an erasure commits only if the registry shows that no backup can have another holder, and otherwise gets 55R01.
  A running backup that has not registered its holders counts as no answer. A node of a83b7af that serves the check still skips it.
- **Cost:** While the volume is absent, `domicile.erase` is unavailable for subjects that are newer than the oldest backup. `'current'` still commits.
- **Follow-up:** A key that was inserted again between the check and the commit was erased in its new holder ([F1310](bug-f1310-erasure-checks-stale-holder.md)).
- **Tests:** `TestUncheckedErasureKeepsALaterHolder`, `TestDeferredErasureOfAReusedKeyFails`.

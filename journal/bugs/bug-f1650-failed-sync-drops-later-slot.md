# F1650: a failing creation of a sync slot drops a later slot of its name

- **Status:** Fixed. No release has this.
- **Found by** the tester of the later fixes to the change feed.
- **Symptom:** A gateway was paused during `USE_SNAPSHOT`, and resumed while the subscriber copied through another. That slot disappeared, and the table got no more changes.
- **Cause:** `CreateSyncSlot` dropped the slot by name after an error.
- **Fix:** It advances and drops only the registration that it has created.
- **Test:** `TestFailedSyncSlotLeavesALaterSlotOfItsName`.

# F820: an open transaction kept erased values on the old owners

- **Status:** Fixed.
- **Found by** the tester of growth, with a purge deadline of 15 s.
- **Symptom:** The old owners stored the values of moved rows until a snapshot from before the switch ended, or was 60 s old.
- **Cause:** The early deletion waited for such snapshots, although its timeout scales with the deadline.
- **Fix:** It starts after its timeout, whatever is open.
- **Cost:** With a purge deadline below 150 s, such a snapshot gets 72000 before it is 60 s old.
- **Test:** `TestOpenSnapshotDoesNotDelayTheOldOwnersDeletion`.

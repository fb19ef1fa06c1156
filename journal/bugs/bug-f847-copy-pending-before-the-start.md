# F847: `copy_pending` is false before the initial copy has begun

- **Status:** Fixed.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** A script that waited for it switched to an empty replica.
- **Cause:** Only the first `START_REPLICATION` names the publications, and so decides on a copy.
- **Fix:** From cluster version 5 on, it is true until the slot has been started. NULL was rejected, since most scripts treat it as false.
- **Test:** `TestTruncationRemovesNoRowOfAnotherSlot`.

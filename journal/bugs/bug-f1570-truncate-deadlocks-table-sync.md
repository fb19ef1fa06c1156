# F1570: a TRUNCATE deadlocks with a subscription's table synchronization

- **Status:** Fixed. It was a regression of F937, and never released.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** The subscriptions of all regions at one subscriber delivered nothing for 30 s for each truncation.
- **Cause:** The subscriber locks the table while it creates the slot. That creation waited for another region's slot to confirm the truncation, which needed the same lock.
- **Fix:** The creation waits 2 s for each truncation, and then gets 55P03. The subscriber releases the lock, and tries again 5 s after its last start.
- **Considered:** Failing at once would never synchronize a table while any other is truncated each second.
- **Cost:** Each such attempt still delays the other subscriptions by about 3 s.
- **Test:** `TestSyncSlotStopsWaitingForTheTruncationOfAnotherSlot`.

# F850: an update that lowers a primary key stops a subscriber

- **Status:** Fixed within a slot, from cluster version 5 on.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** The insertion arrived before the deletion, and a subscriber with a second unique index got 23505 at each restart.
- **Cause:** A transaction was sent in key order.
- **Fix:** An update of a unique index's entry in the change log names the row that has released the value and the row that has taken it, also for an expression or a partial index. The slot sends the former first, and breaks a cycle with a deletion and an insertion.
  A transaction that is too large to buffer is read again, and its deletions and the affected updates' old rows are sent first. No commit LSN changes.
- **Cost:** Another read of each large transaction if a published table has a unique index. A slice, which lacks the entries of other buckets, also reads a small one again if it may have such a transfer.
- **Limits:** Slices have no order among them. A publication without `insert` or `delete` cannot break a cycle.
- **Test:** `TestSubscriberAppliesTransfersOfUniqueValues` and `TestSliceSendsTheReleaseOfAUniqueValueFirst`.

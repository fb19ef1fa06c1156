# F850: an update that lowers a primary key stops a subscriber

- **Status:** Fixed within a slot, from cluster version 5 on.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** The insertion arrived before the deletion, and a subscriber with a second unique index got 23505 at each restart.
- **Cause:** A transaction was sent in key order.
- **Fix:** A transaction that moves a unique value is sent in [the order of its statements](bug-f1122-outbox-row-is-never-sent.md). An earlier fix derived an order from the index entries. It read large transactions again, from all buckets, and needed `insert` and `delete` to break a cycle.
- **Limits:** Slices have no order among them. Their subscriber gets 23505, and continues once the other slice has released the value, unless the two exchange values.
- **Test:** `TestSubscriberAppliesTransfersOfUniqueValues`, `TestSubscriberExchangesUniqueValuesByUpdatesAlone` and `TestSliceSendsTheReleaseOfAUniqueValueFirst`.

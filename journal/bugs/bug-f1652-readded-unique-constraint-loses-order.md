# F1652: updates between the drop and the addition of a unique constraint are sent in key order

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of the later fixes to the change feed.
- **Symptom:** A subscriber with that constraint stopped with 23505.
- **Cause:** Only the maintenance of an existing unique index marked a transaction as ordered.
- **Fix:** Dropping a unique index of a published table does so too.
- **Test:** `TestSubscriberExchangesUniqueValuesByUpdatesAlone`.

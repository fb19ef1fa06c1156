# F1221: `pg_replication_slots` omits the slot changes of its own transaction

- **Status:** Fixed.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** "Drop it if it exists; create it if it does not" left no slot.
- **Cause:** The view read the snapshot, which precedes the functions' own transactions.
- **Fix:** From cluster version 5 on, a transaction that has changed a slot gets the view from its gateway, as of then. A replay takes that result from the memo.
- **Test:** `TestTransactionKeepsAndSeesItsOwnSlotChanges`.

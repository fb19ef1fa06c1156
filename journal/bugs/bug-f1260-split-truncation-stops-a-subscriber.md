# F1260: a truncation that is sent in two messages stops a subscriber

- **Status:** Fixed.
- **Found by** the tester of the fixes to the change feed and to triggers.
- **Symptom:** After `TRUNCATE riders, plans; INSERT INTO riders ...`, a PostgreSQL subscriber with a foreign key between them refused the second message forever. That was a regression of the fix of F845.
- **Cause:** The truncations of locked tables are sent at the start of the stage, and the others at its end.
- **Fix:** A stage that locks one of its truncated tables locks all of them.
- **Test:** `TestStagedChangeLocksAllOrNoneOfItsTruncatedTables`, and `TestSubscriberAppliesAStagedTruncation` with a PostgreSQL subscriber.

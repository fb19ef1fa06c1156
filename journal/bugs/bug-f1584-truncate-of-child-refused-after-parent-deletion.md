# F1584: `TRUNCATE` of a child table got 55006 after a deletion from its parent

- **Status:** Fixed from cluster version 5.
- **Found by** a tester, as a lead.
- **Symptom:** With a deferred foreign key, `DELETE FROM parent; TRUNCATE child` failed. PostgreSQL commits it.
- **Cause:** The queued check searches the child's relation, which `TRUNCATE` replaces.
- **Fix:** `TRUNCATE` discards the checks that only search its tables for referencing rows. Later rows have checks of their own.
- **Test:** `TestTruncationOfAChildSatisfiesTheChecksOfItsParentFromVersion5`.

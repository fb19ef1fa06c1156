# F1827: an owner table that is created after the values blocks its erasures

- **Status:** Fixed.
- **Found by** the tester of the fixes to backups.
- **Symptom:** Riders was created and filled from a column of cards, which then got its subject key. Every erasure of a rider stayed pending.
- **Cause:** The rewrite required a known holder at each value's write, when the table did not exist.
- **Fix:** That of F1824: a value that its row has at the declaration gets only the owners of that time.
- **Test:** The history `extracted` of `TestErasureReachesTheChangesThatPrecedeASubjectKey`.

# F1592: an erasure through a later subject key destroys another person's archived values

- **Status:** Fixed by undoing the fix of F942. No release had it.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** After a subject key was declared during a continuous backup, an erasure destroyed the values of an earlier holder of the key without asking. It also destroyed a value that a row had lost when it passed to the erased person.
- **Cause:** A table without personal columns records no holders before the declaration, so the ledger knew only one. And one secret covers all values of a change, although they may have had different owners since.
- **Fix:** The index of owners is removed, and the second fix of F942 gives each value its own owners. If a holder is unknown, the erasures stay pending until the backup is deleted.
- **Tests:** `TestErasureReachesTheChangesThatPrecedeASubjectKey` and `TestErasureAwaitsTheChangesWhoseOwnerIsUnknown`.

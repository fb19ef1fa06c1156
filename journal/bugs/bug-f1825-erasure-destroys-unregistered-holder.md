# F1825: an erasure destroys an earlier holder's archived values without asking

- **Status:** Fixed for the values that precede the subject key, where it came with the fix of F942. Open for later values.
- **Found by** the tester of the fixes to backups.
- **Symptom:** Riders had no personal column, and Alice's row preceded the subject key of cards. She was deleted, and Dave got her key. His erasure got no 55000, and a restore had NULL for her token.
- **Cause:** Nothing listed her: the backup had registered no holder of that table, and her row is older than its holder rows.
- **Fix:** The rewrite registers each such owner in the key store. The writer of later changes does not, so an owner whose first card follows the declaration is still unlisted.
- **Test:** `TestErasureReachesTheChangesThatPrecedeASubjectKey`, and the expected failure `F1825`.

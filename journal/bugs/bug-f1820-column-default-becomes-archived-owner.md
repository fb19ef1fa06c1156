# F1820: the default of a later owner column owns all earlier archived values

- **Status:** Fixed. It came with the fix of F942, so no release had it.
- **Found by** the tester of the fixes to backups.
- **Symptom:** An owner column was added with `DEFAULT 1`, filled and declared. Rider 1's erasure destroyed every earlier archived value of the table. With a default that names nobody, an overwritten value missed its real owner's erasure.
- **Cause:** The rewrite decoded old rows with the last catalog, which gives a short row the default.
- **Fix:** A column counts only from the era that has added it, and an owner whose row does not exist proves nothing.
- **Test:** The history `defaulted` of `TestErasureReachesTheChangesThatPrecedeASubjectKey`, and `placeholder` of `TestErasureAwaitsTheChangesWhoseOwnerIsUnknown`.

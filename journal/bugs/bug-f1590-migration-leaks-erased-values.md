# F1590: a restore returns erased values after a migration in one transaction

- **Status:** Fixed by undoing the fix of F942. No release had it.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** During a continuous backup, one transaction added an owner column, filled it and declared the subject key. The owner's erasure was acknowledged, and a restore returned the row's values.
- **Cause:** The index of owners evaluated rows only below the era of the declaration, and with committed catalogs, which lacked the column. It took "no owner found" for "no owner".
- **Fix:** The index is removed, and the second fix of F942 reads the rows with the chain's last catalog.
- **Test:** `TestErasureReachesTheChangesThatPrecedeASubjectKey`.

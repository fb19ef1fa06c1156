# F1824: a former owner's erasure destroys the archived copy of a live value

- **Status:** Fixed. It came with the fix of F942, so no release had it.
- **Found by** the tester of the fixes to backups.
- **Symptom:** A row passed from rider 1 to rider 2 with its value, and the subject key was declared. After rider 1's erasure the cluster had the value, and every restore had NULL.
- **Cause:** The rewrite bound each value to its first and its last owner.
- **Fix:** A value that its row has at the declaration gets only the owners of that time. F1980 and F1981 are the same loss in the first part of a backup.
- **Test:** The history `merged` of `TestErasureReachesTheChangesThatPrecedeASubjectKey`, and `TestErasureReachesExactlyItsSubjectInRandomChangesBeforeASubjectKey`.

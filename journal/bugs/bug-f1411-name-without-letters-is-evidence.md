# F1411: one name such as "-" turns the check of repeated words off

- **Status:** Fixed.
- **Found by** the tester of the fixes to residency.
- **Symptom:** After one call with `-` in both arguments, copied names reached other regions.
- **Cause:** Such a value never matches, so two equal ones counted as different.
- **Fix:** Only a text with a letter is evidence.
- **Cost:** None.
- **Test:** `TestSingleWordNeedsEvidenceOfACoincidence`.

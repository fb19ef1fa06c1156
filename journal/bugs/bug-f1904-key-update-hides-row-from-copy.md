# F1904: a key update hides a row from an initial copy whose publication lacks `update`

- **Status:** Fixed. It was a regression of F1686, and never released.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** 299,980 of 300,000 rows arrived.
- **Cause:** Both halves counted as an update, although the insertion was that row's only copy.
- **Fix:** During the copy, each half also counts as an insertion or a deletion, as in `a83b7af`.
- **Test:** `TestKeyUpdateIntoTheCopiedPartIsAnInsertion`.

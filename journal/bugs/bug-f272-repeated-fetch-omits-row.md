# F272: a repeated `FETCH` of a locking cursor omitted an unmodified row

- **Found by** the `cursors` tester, as a regression of F229.
- **Symptom:** After a `FETCH` got 40001 for an erasure, and `ROLLBACK TO`, the next one succeeded without a row. `COMMIT` got 40001.
- **Cause:** The first attempt moved the rows over the omitted ones, but not their keys.
- **Fix:** It moves both.
- **Test:** `TestRepeatedFetchOfALockingCursorOmitsNoUnmodifiedRow`.
- **Cost:** None.

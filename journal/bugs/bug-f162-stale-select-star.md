# F162: a stale SELECT * got 0A000 after ADD COLUMN in a cut

- **Found by:** the `histories` tester.
- **Symptom:** An unprepared read of the cut-off home failed until the heal.
- **Cause:** Its plan in that home's era was compared with one that the client had never seen.
- **Fix:** That of [F106](bug-f106-unprepared-cached-plan.md). A statement that is prepared after the DDL has been told the new columns. It waits for a current snapshot.
- **Tried and undone:** Reading the old rows by the new definition. The `pipelines` tester then saw a migration's new column without its write of a `global` row, even without a cut. A check of the `global` tables would still miss a homed write that preceded the DDL.
- **Remains:** That prepared statement gets 55R01 in a cut.
- **Analysis, without code:** NULL for the new column has the cycle of [F160](bug-f160-stale-read-recursion.md), with a write in the cut-off home that has run `SELECT *`. Describing the old columns needs the homes at Parse, but parameters give them only at Bind.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses` and `TestStaleReadOfACutOffHomeAfterDDL`.
- **Cost:** None.

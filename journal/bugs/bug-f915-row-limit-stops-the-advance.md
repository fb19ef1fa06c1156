# F915: a row limit in an earlier Execute keeps the snapshot from advancing after a lock

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** `FOR UPDATE` returned the row from before the previous holder's commit, and `COMMIT` got 40001. With four clients that hit 75 of 100 blocks, after JDBC's `executeUpdate` or asyncpg's `fetchrow`.
- **Cause:** `canRepeatCalls` tests `Portal.IsPartial`, which holds for any row limit, even if all rows were sent.
- **Fix:** Only an open portal with unsent rows keeps the snapshot. For a closed one, the repetition compares the rows that the client has fetched, as the commit does.
- **Test:** `TestSnapshotAdvancesAfterARowLock`.

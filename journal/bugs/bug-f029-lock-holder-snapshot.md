# F029: a lock's new holder missed the previous holder's writes

- **Found by:** the `concurrency` and `histories` testers.
- **Symptom:** `BEGIN; SELECT lock_and_read()` returned the old value. A statement after the lock got 42P01 for a table that the previous holder had created.
- **Cause:** The snapshot moved only at the start of the next executed statement, and a query string was compiled before its lock was taken.
- **Fix:** `advanceSnapshot` runs at the acquisition. It moves an unread snapshot in place, or restarts the statement if the catalog has changed. A statement that fails to compile behind a lock is compiled again once the lock is held.
- **Test:** `TestLockHolderReadsThePreviousHoldersWrites`.
- **Cost:** A transaction that has written or set a savepoint, but read no row, gets 40001 at a lock that follows DDL.

## Regression: 40001 at a lock after a catalog query

- **Found by:** the `sessions` tester.
- **Cause:** `advanceSnapshot` took the snapshot to be unread, and `canReopen` to be read, so any DDL gave 40001.
- **Fix:** Keeping the old snapshot brought the bug back. Now the block's earlier statements run again on the new snapshot. If their results are the same, it moves there. Otherwise the lock succeeds, and the next read, or error of a name, is 40001.
- **Test:** `TestValidRequestsGetNoSpuriousError`. Its subtest required the outdated answer, and now requires the new one or 40001.
- **Cost:** Those statements run twice. A block whose catalog query has another result after the DDL must be retried.

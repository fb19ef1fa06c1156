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
- **Fix:** If the catalog has changed, an earlier statement's query of it counts as a read of a row: the lock succeeds, and the snapshot stays.
- **Test:** `TestValidRequestsGetNoSpuriousError`.
- **Cost:** This undoes the fix for that case. As in `bd2cc5f`, such a block reads its older snapshot, and a write that depends on it gets 40001 at `COMMIT`.

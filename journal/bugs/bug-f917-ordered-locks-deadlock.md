# F917: blocks that all lock with `ORDER BY id` can deadlock

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** A statement waited for row 2, and on its advanced snapshot also selected row 1, whose holder waited for row 2. One got 40P01. PostgreSQL 15 commits both.
- **Cause:** The repeated statement keeps the lock of row 2 while it requests that of row 1.
- **Fix:** Before a request first waits, the table releases the locks that an earlier run of its statement has acquired, and that follow the awaited one.
- **Cost:** The statement queues again for those rows.
- **Test:** `TestRepeatedStatementWaitsWithoutItsLaterLocks`.

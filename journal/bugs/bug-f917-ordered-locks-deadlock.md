# F917: blocks that all lock with `ORDER BY id` can deadlock

- **Status:** Open.
- **Found by** the tester of client histories.
- **Symptom:** A statement waited for row 2, and on its advanced snapshot also selected row 1, whose holder waited for row 2. One got 40P01. PostgreSQL 15 commits both.
- **Cause:** The repeated statement keeps the lock of row 2 while it requests that of row 1.
- **Possible fix:** Before a repeated statement waits, release those of its own locks that come later in its order.
- **Test:** The expected failure `F917`.

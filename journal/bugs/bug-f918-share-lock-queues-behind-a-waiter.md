# F918: `FOR SHARE` is blocked by a mere waiter

- **Status:** Open.
- **Found by** the tester of client histories.
- **Symptom:** A row was held `FOR SHARE`, and another block waited for it `FOR UPDATE`. A third `FOR SHARE` got 55P03 with `NOWAIT`, omitted the row with `SKIP LOCKED`, and could otherwise get 40P01. PostgreSQL 15 grants it.
- **Cause:** `iterateBlockers` counts earlier waiters.
- **Possible fix:** Ignore waiters for `NOWAIT` and `SKIP LOCKED`, and where they would close a cycle.
- **Test:** The expected failure `F918`.

# F918: `FOR SHARE` is blocked by a mere waiter

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** A row was held `FOR SHARE`, and another block waited for it `FOR UPDATE`. A third `FOR SHARE` got 55P03 with `NOWAIT`, omitted the row with `SKIP LOCKED`, and could otherwise get 40P01. PostgreSQL 15 grants it.
- **Cause:** `iterateBlockers` counts earlier waiters.
- **Fix:** Only a holder blocks a request. So the search for a deadlock follows only holders too.
- **Cost:** As in PostgreSQL, overlapping `FOR SHARE` locks can delay a `FOR UPDATE` until its timeout.
- **Test:** `TestSharedLockPassesAWaiter`.

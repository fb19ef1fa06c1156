# F630: the tests' barrier sometimes made a query wait twice

- **Symptom:** `TestUnlockAfterSetvalPrecedesAWait` failed in 5 of 64 runs, with eight copies on two cores. The ranges ended at `100;202;302` instead of `100;201;301`, or at `102;202` instead of `101;201`.
- **Cause:** The test, not the product. It detected a query's arrival at the barrier by trying to take lock -2, which the query takes there. A probe that succeeds holds that lock for
  two writes, and a query that arrived meanwhile waited for it. As the manual says, each such wait restarts the attempt and skips its draws. So the sequence had a gap of two values instead of one. No ranges overlapped.
- **Fix:** The barrier polls for lock -2 with `pg_try_advisory_xact_lock`, so it waits only for lock -1. All ten tests that use the barrier get the change, and no assertion differs. Then 96 of 96 runs passed under the same load.

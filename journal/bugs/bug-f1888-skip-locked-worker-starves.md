# F1888: a `SKIP LOCKED` worker that also takes an advisory lock starves

- **Status:** Fixed. `a83b7af` has it too.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** Six blocks each called a routine that takes one job with `SKIP LOCKED`, and then `pg_advisory_xact_lock` on its ID. Some calls got 57014 after 10 s, while the others committed thousands of jobs.
- **Cause:** A run got the lock of a job that another block had finished after its snapshot. It went on, and paid a write to `world` for that job's advisory lock, before it was repeated at that block's commit.
  Meanwhile the others had finished more jobs, so it never caught up.
- **Fix:** Such a run ends before the advisory lock, as it does for a row that it must skip. Only the gateway does this, so it needs no gate.
- **Test:** `TestOutdatedRowRequestsNoAdvisoryLock`.

# F865: a deferred violation in a block that is sent whole leaves the session in the block

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of SQL.
- **Symptom:** 23503 replaced the result of the last statement before `COMMIT`, and later statements got 25P02 until a `ROLLBACK`. In PostgreSQL, `COMMIT` fails and the session is idle.
- **Cause:** The program and the dry run report the deferred check as the failure of the last call.
- **Fix:** A replay encodes the last result before its deferred checks, and an error after all results is that of the `COMMIT`.
- **Test:** `TestDeferredViolationIsAnErrorOfCommit`.

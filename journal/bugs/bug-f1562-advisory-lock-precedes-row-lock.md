# F1562: blocks that lock a row and then an advisory lock in the same order get 40P01

- **Status:** Fixed.
- **Found by** the tester of the fixes to locks and sessions.
- **Symptom:** One block takes both locks in one statement, such as a routine, and another in two. One gets 40P01, and `pg_try_advisory_xact_lock` of the row's holder returns false. In PostgreSQL both commit. Before the fix of F945, both waited until their timeouts.
- **Cause:** `runLockingCall` ran the whole statement, which acquired the advisory lock, and only then requested its rows.
- **Fix:** The rows that the statement has selected so far are requested before each advisory lock. If one must be skipped, the run ends there and starts again. The request at its end still decides about the snapshot and erased values.
- **Cost:** One round trip within the region for each advisory lock that follows a new row lock in its statement.
- **Test:** `TestRoutineTakesRowAndAdvisoryLocksInItsOrder`.

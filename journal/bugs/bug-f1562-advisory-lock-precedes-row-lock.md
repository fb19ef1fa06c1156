# F1562: blocks that lock a row and then an advisory lock in the same order get 40P01

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the fixes to locks and sessions.
- **Symptom:** One block takes both locks in one statement, such as a routine, and another in two. One gets 40P01, and `pg_try_advisory_xact_lock` of the row's holder returns false. In PostgreSQL both commit. Before the fix of F945, both waited until their timeouts.
- **Cause:** `runLockingCall` runs the whole statement, which acquires the advisory lock, and only then requests its rows.
- **Possible fix:** Request the rows that the statement has selected so far before each advisory lock. That wait must keep its errors from the routine's handlers, and must still cause the repetition for skipped rows and erased values. Releasing the advisory lock during the wait instead would reverse the order of a routine that takes it first.
- **Workaround:** Lock the row in a statement of its own.
- **Test:** The case `lockRowThenAdvisoryKeyInRoutine`.

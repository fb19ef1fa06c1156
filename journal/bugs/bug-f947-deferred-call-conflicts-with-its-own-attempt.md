# F947: a deferred call finds its lock held by its own attempt

- **Status:** Fixed.
- **Found by** the tester of admitted limits.
- **Symptom:** A call of 3 s committed the branch for a refused `pg_try_advisory_xact_lock`.
- **Cause:** After 2 s a second zone attempts the call, as another holder.
- **Fix:** The holder's ID starts with that of the call. After a refusal, an attempt reads the lock at that position. If another attempt of its call holds it, it ends with an error that SQL cannot catch, and is retried.
- **Cost:** One local read for each refused acquisition in a deferred call. An attempt of an earlier release is not recognized.
- **Rejected:** One holder for all attempts. The duplicate would keep the lock for seconds after the commit, and a successor of the call would skip its work.
- **Test:** `TestDeferredCallDoesNotLoseItsLockToItsOwnAttempt`.

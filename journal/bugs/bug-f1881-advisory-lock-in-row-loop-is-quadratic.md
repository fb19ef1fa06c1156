# F1881: a statement that locks rows and calls an advisory lock for each gets 57014

- **Status:** Fixed. It was a regression of F1562, and never released.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** 4,000 rows took over 10 s, instead of 0.05 s.
- **Cause:** Every call of a locking function first requested all row locks so far, even if the session already held that advisory lock.
- **Fix:** Only a call that acquires one does so.
- **Test:** `TestHeldAdvisoryLockRequestsNoRowLocks`.

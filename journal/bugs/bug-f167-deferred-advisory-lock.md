# A deferred routine with an advisory lock failed for good

- **Found by** the `histories` tester.
- **Symptom:** `domicile.defer` accepted the routine, and the call was then listed as failed with 0A000.
- **Cause:** only a client's session could take locks, since nothing released those of any other.
- **Fix:** an attempt may take locks, and releases all when it ends. It waits 1 s for one, and is then retried without limit. While `world` is unreachable, the call moves to that home's queue.
- **Test:** `TestDeferredCallWaitsForItsAdvisoryLock`.
- **Cost:** none. When two zones attempt one call at once, a `try` form may find the lock held by the other attempt.

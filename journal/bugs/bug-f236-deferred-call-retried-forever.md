# F236: a deferred call that could never meet its timeout was retried without limit

- **Found by:** the `constraints` tester, as a regression of F217.
- **Symptom:** A routine that takes 100 uncontended advisory locks was still `pending` after 7 minutes, and blocked the users of its locks.
- **Cause:** Its own round trips counted as waiting for others.
- **Fix:** A call of a session function that succeeds within 2 s counts as running. A slower one may be due to a fault.
- **Test:** `TestDeferredCallWithManyRoundTripsCompletes`. Since F943 such a call gets a longer timeout and completes, instead of failing.
- **Cost:** Two clock readings for each such call of a deferred routine.

# F172: advisory locks deadlocked until the timeout

- **Found by** the `histories` tester.
- **Symptom:** Two sessions took two locks in opposite orders, and both got 57014. PostgreSQL gives one of them 40P01.
- **Cause:** `frontend/advisorylock` detected no deadlock.
- **Fix:** A session that holds locks and has waited for 1 s records its wait in home `world`. That write follows the recorded waits, and gives 40P01 if it would close a cycle. A record expires like a hold.
- **Test:** `TestSessionStateBesideOtherSessions`.
- **Cost:** One write to `world` every 2 s for each such session. The wait of a gateway that has died counts for up to 15 s.

## Deferred calls deadlocked repeatedly

- **Found by** the `sequences` tester.
- **Cause:** Their lock timeout equaled the delay of detection, so both calls timed out and retried together. A call that did get 40P01 would have failed for good.
- **Fix:** A call that holds a lock waits for 4 s, and 40P01 is retried.
- **Tests:** `TestDeadlockedDeferredCallsComplete` and `TestDeadlockVictimIsRetried`.
- **Cost:** Such a call keeps its locks and its queue slot for up to 3 s longer in each attempt.

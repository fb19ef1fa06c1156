# F225: SIGTERM could hang while a sibling was absent

- **Found by** the `keys` tester, in the fix of F102 before its merge.
- **Symptom:** A node without a quorum never exited.
- **Cause:** The key agent waited for a read index, after the timer of the read client had stopped.
- **Fix:** The wait has a timeout.
- **Test:** `TestFindBarrierReturnsAfterTheReadClientHasStopped`.

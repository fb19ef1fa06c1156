# F1844: a node that keeps restarting blocks the copy of a region past the retention

- **Status:** Fixed. It was a regression of the fix of [F1741](bug-f1741-restart-loses-claim-of-world.md), which no release has.
- **Found by** the tester of the fixes to recovery.
- **Symptom:** While one node of each source restarted every 8 s, every round was abandoned.
- **Cause:** A new process reported a claim that it might have lost, and one claim ends a round.
- **Fix:** It stays silent instead. The other two zones still include one that has stored any real claim.
- **Test:** `TestRestartedNodeAnswersNoSurveyForTheLifetimeOfAClaim`.

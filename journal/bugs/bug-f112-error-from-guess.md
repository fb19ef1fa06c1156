# F112: a write got a final error from a state that never existed

- **Found by:** the `concurrency` tester.
- **Symptom:** A walk up a tree got 54000, because its dry run followed a cycle that no committed state had.
- **Cause:** 54000, 53200, 0A000 and 42501 from guessed rows were final.
- **Fix:** `runConfirmedDryRun` repeats such a run on a snapshot, and guesses again if the error does not recur. For 54000 and 53200 it skips that if the guesses were one state, apart from over 4,096 keys that were assumed absent.
- **Test:** `TestDiscardedAttemptLeavesNoSessionState`.
- **Cost:** A refused statement may run twice.

# F1765: each restart of a key holder delayed the destruction of an absent node's key

- **Status:** Fixed from cluster version 5.
- **Found by** the review of the limits that the documents admit. It was shown in the package's simulation.
- **Symptom:** One node was down during a rolling restart. Its key stayed until three minutes after the last holder's start.
- **Cause:** A holder assumed that it had renewed every lease just before its start.
- **Fix:** It stores for how long it has renewed none, in six steps, and clears that before the reply that renews one. A restart loses at most one step, and the time for which the holder is down.
- **Limit:** A holder on an older copy of its disk may believe in a silence that has ended. The four others must still agree, and no rule that keeps data depends on it.
- **Cost:** Up to seven more writes of the key file on each holder, for each absence.
- **Tests:** `TestRestartsOfHoldersDoNotDelayADestruction`, `TestRestartedHolderRemembersARenewalThatEndedASilence`.

# F1442: deferred calls that wait for a slow region stall local ones

- **Status:** Fixed.
- **Found by** the tester of the core.
- **Symptom:** With 300 expensive calls to a region that was 300 ms slower, 12 local ones took 89 s instead of 8 s.
- **Cause:** An expensive call held its node's one turn until its commit was answered.
- **Fix:** The turn ends with the first dry run. The pause after it grew from five to seven durations of that run, since the commit's two further runs are no longer part of the turn.
- **Limit:** Local calls still share the turns with cross-border ones, and a dry run that sleeps or waits for a lock holds its turn.
- **Test:** `TestExpensiveCallHoldsNoTurnWhileItCommits`.

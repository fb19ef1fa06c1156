# F1016: a slot function ignores its timeout, takes effect and reports 57014

- **Status:** Fixed for the SQL functions. The replication commands still run to their end, and report their true outcome.
- **Found by** the tester of the remaining promises.
- **Symptom:** The slot was created or dropped, and the client got 57014.
- **Cause:** The writes ran in sessions of their own, and the deadline was checked after they had succeeded.
- **Fix:** They go through `EffectWriter`, which has the statement's deadline and cancellation. A submitted write gives its outcome or 40003.
- **Test:** `TestInterruptedSlotFunctionReportsATrueOutcome`.

# F1019: a discarded attempt of a write drops a replication slot

- **Status:** Fixed.
- **Found by** the tester of the remaining promises.
- **Symptom:** A cleanup committed with no rows, but the slot of a renewed consumer was gone.
- **Cause:** The dry run called the function on guessed rows.
- **Fix:** That of F1020. A stale read that a later write would discard does not act either.
- **Cost:** A read that starts again, or a statement with `FOR UPDATE`, has acted on a valid earlier snapshot. If its final run lacks that call, it gets 40001 instead of a result that hides the effect. No test forces that order.
- **Test:** `TestSlotFunctionActsOnlyInAnExecutionThatCounts`.

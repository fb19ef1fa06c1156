# F802: a block that calls `log` for many rows, and then a string function, never commits

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of the write and read paths.
- **Symptom:** After 1,000 calls on `numeric`, `COMMIT` retried until its timeout without any conflict. With `ln` it commits.
- **Cause:** `log` and `log10` report steps, but `hasVariableCost` omits them, so the next charged call takes those steps. The dry run drops them at the end of the statement, and the replay does not. It exceeds its limit, which counts as a stale guess. The trigonometric functions report one step a call in the same way.
- **Fix:** The definition of such a function sets `HasVariableCost`, and each statement starts without reported steps.
- **Cost:** Logarithms and trigonometric functions count toward the limit of steps.
- **Tests:** `TestReplayTakesTheStepsOfItsReconnaissance`, and `TestFunctionOfFixedSizeValuesDeclaresItsVariableCost` over all functions.

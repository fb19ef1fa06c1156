# F802: a block that calls `log` for many rows, and then a string function, never commits

- **Status:** Open.
- **Found by** the tester of the write and read paths.
- **Symptom:** After 1,000 calls on `numeric`, `COMMIT` retried until its timeout without any conflict. With `ln` it commits.
- **Cause:** `log` and `log10` report steps, but `hasVariableCost` omits them, so the next charged call takes those steps. The dry run drops them at the end of the statement, and the replay does not. It exceeds its limit, which counts as a stale guess. The trigonometric functions report one step a call in the same way.
- **Possible fix:** Derive `hasVariableCost` from the function's definition, and clear the count at each statement. Both change step counts, and so need a cluster version.
- **Test:** The expected failure `F802`.

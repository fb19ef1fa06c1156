# F1782: under continuous DDL, an error contradicted the results before it

- **Status:** Fixed.
- **Found by** the tester of the documents (J33).
- **Symptom:** `SELECT *` returned a column, and the next statement of the same request got 42703 for it. That happened in 2 of 61 runs while other DDL committed continuously.
- **Cause:** After ten overtaken runs, the fix of [F384](bug-f384-compile-error-during-migration.md) reported the old error with the results of a newer catalog.
- **Fix:** If DDL has overtaken the error, the failing statement runs again on the same snapshot as the earlier ones, and that outcome is reported. The transaction restarts only if it succeeds there. A conflict of such a run is retried until `statement_timeout`.
- **Limit:** A failing transaction without a timeout, as with DDL, still gets 40001 after ten conflicts in a row. That was not reproduced.
- **Cost:** None. Unrelated DDL now causes one more run instead of nine.
- **Test:** `TestCompileErrorAgreesWithEarlierResultsDuringContinuousDDL`. Without the fix it failed in both of two runs, but it does not force the order.

# F384: a compile error during a migration gave 40001, or contradicted earlier results

- **Found by:** the `histories` tester.
- **Symptom:** A transaction that was sent whole named a column that a migration was adding. It got 40001, or `SELECT *` returned the column and the next statement got 42703. Nothing was committed.
- **Cause:** After a compile error, the earlier statements run on a new snapshot for their results. A conflict of that run reached the client. If the snapshot had a newer catalog, the error still came from the older one.
- **Fix:** `runBeforeError` retries a conflict. `confirmFailure` restarts the whole transaction if that run has seen newer DDL than the error. It covers reads, writes and the errors of a dry run.
- **Test:** `TestCompileErrorDuringAMigration`.
- **Cost:** A failing transaction may run again during DDL.
- **Regression:** The `migrators` tester found that a long failing script restarted for as long as unrelated DDL committed. The retries now end after nine. Test: `TestFailingScriptEndsDuringContinuousDDL`.
- **Failed attempt:** At that bound, the error came without the earlier results. The `settlements` tester showed that this also skipped a `BEGIN` among them, so later statements committed.
- **Later:** The tenth run could still show the original symptom, which is [F1782](bug-f1782-error-contradicts-earlier-results.md).

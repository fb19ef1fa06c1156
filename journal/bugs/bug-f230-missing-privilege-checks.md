# F230: `FOR UPDATE` and conflict targets needed no privilege

- **Found by** the `connectors` tester.
- **Symptom:** `SELECT ... FOR UPDATE` succeeded without `UPDATE`, and `ON CONFLICT (id) DO NOTHING` without `SELECT`. PostgreSQL gives 42501.
- **Cause:** Neither clause recorded a use of its table.
- **Fix:** Both do, from program version 3.
- **`COPY FROM` without rows** ran no `INSERT`, and so needed no privilege. The gateway now checks that `INSERT` when it describes it, so the error precedes the data, as in PostgreSQL.
- **Tests:** `TestLockingClausesAndConflictTargetsNeedPrivileges` and `TestCopyFromNeedsInsertPrivilege`.
- **Cost:** A role that relied on the gap needs a `GRANT`.

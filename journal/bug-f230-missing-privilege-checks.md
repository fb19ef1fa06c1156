# F230: `FOR UPDATE` and conflict targets needed no privilege

- **Found by** the `connectors` tester.
- **Symptom:** `SELECT ... FOR UPDATE` succeeded without `UPDATE`, and `ON CONFLICT (id) DO NOTHING` without `SELECT`. PostgreSQL gives 42501.
- **Cause:** Neither clause recorded a use of its table.
- **Fix:** Both do, from program version 3.
- **Still different:** A `COPY FROM` without rows runs no `INSERT`, and so needs no privilege. It reads and writes nothing.
- **Test:** `TestLockingClausesAndConflictTargetsNeedPrivileges`.
- **Cost:** A role that relied on the gap needs a `GRANT`.

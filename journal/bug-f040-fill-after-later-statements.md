# A serial column was filled after the later statements of its migration

- **Found by** the `concurrency` tester.
- **Symptom:** after `ADD COLUMN number serial; ALTER SEQUENCE ... RESTART 1000`, the existing rows started at 1000.
- **Cause:** the fill waited for `COMMIT` unless a statement used its table.
- **Fix:** a pending fill lists its sequences. A statement that uses or changes one fails before any effect on it. The gateway rolls it back to an internal savepoint, fills the table, and runs it again. Filling before every statement with a sequence was rejected: a migration tool's own `INSERT` would then limit each fill to one transaction.
- **Regression:** the first fix refused a global record as soon as any draw was pending, so `ADD COLUMN n serial; TRUNCATE` never committed. The `schema-changes` tester found that. Only the failure of a later statement refuses it now.
- **Same cause:** a fill rounded to the type that a later `ALTER COLUMN TYPE` had widened. It now keeps its own.
- **`ROLLBACK TO`:** it could undo a fill whose values the client had read. The next fill now reuses its draws and its random seed. Filling before each savepoint would limit every such fill to one transaction.
- **`RESTART` in the statement that adds its column:** PostgreSQL 15 ignores it, and now so does Domicile. Applying it after the fill was tried first, and `difftest` rejected that.
- **Left, with expected failures:** `lastval()` does not see a fill at `COMMIT`, whose draws happen in each home and outside the session. A constraint that its own transaction drops is never validated. Validating before the drop would subject the table to the limits of one transaction. No fix of either was tried.
- **Tests:** `TestStagedMigrationIsOneTransaction`, `TestFillKeepsTheTypeOfItsStatement`, `TestRollbackKeepsTheFilledValuesThatWereRead` and the suite `migrations` in `difftest`.
- **Cost:** such a fill is subject to the limits of one transaction.

# A serial column was filled after the later statements of its migration

- **Found by** the `concurrency` tester.
- **Symptom:** after `ADD COLUMN number serial; ALTER SEQUENCE ... RESTART 1000`, the existing rows started at 1000.
- **Cause:** the fill waited for `COMMIT` unless a statement used its table.
- **Fix:** a pending fill lists its sequences. A statement that uses or changes one fails before any effect on it. The gateway rolls it back to an internal savepoint, fills the table, and runs it again. Filling before every statement with a sequence was rejected: a migration tool's own `INSERT` would then limit each fill to one transaction.
- **Regression:** the first fix refused a global record as soon as any draw was pending, so `ADD COLUMN n serial; TRUNCATE` never committed. The `schema-changes` tester found that. Only the failure of a later statement refuses it now.
- **Same cause:** a fill rounded to the type that a later `ALTER COLUMN TYPE` had widened. It now keeps its own.
- **Remaining:** if `ROLLBACK TO` undoes the fill, the rows draw again, so a value that the client has read is not the stored one. Filling before each savepoint would limit every such fill to one transaction. A `RESTART` in the same `ALTER TABLE` still precedes the fill, `lastval()` does not see it, and a column or constraint that its own transaction drops is never filled or validated.
- **Tests:** `TestStagedMigrationIsOneTransaction` and `TestFillKeepsTheTypeOfItsStatement`.
- **Cost:** such a fill is subject to the limits of one transaction.

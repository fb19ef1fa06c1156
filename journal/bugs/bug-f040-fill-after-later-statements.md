# A serial column was filled after the later statements of its migration

- **Found by** the `concurrency` tester.
- **Symptom:** after `ADD COLUMN number serial; ALTER SEQUENCE ... RESTART 1000`, the existing rows started at 1000.
- **Cause:** the fill waited for `COMMIT` unless a statement used its table.
- **Fix:** a pending fill lists its sequences. A statement that uses or changes one fails before any effect on it. The gateway rolls it back to an internal savepoint, fills the table, and runs it again. Filling before every statement with a sequence was rejected: a migration tool's own `INSERT` would then limit each fill to one transaction.
- **Regression:** the first fix refused a global record as soon as any draw was pending, so `ADD COLUMN n serial; TRUNCATE` never committed. The `schema-changes` tester found that. Only the failure of a later statement refuses it now.
- **Same cause:** a fill rounded to the type that a later `ALTER COLUMN TYPE` had widened. It now keeps its own.
- **`ROLLBACK TO`:** it could undo a fill whose values the client had read. The next fill now reuses its draws and its random seed. Filling before each savepoint would limit every such fill to one transaction.
- **`RESTART` in the statement that adds its column:** PostgreSQL 15 ignores it, and now so does Domicile. Applying it after the fill was tried first, and `difftest` rejected that.
- **Dropped constraints:** one that its own transaction dropped was never validated. The catalog of the transaction now keeps the table's earlier definition as a `DroppedValidation`, which the homes check in steps and writers enforce meanwhile. Validating before the drop was rejected: `VALIDATE CONSTRAINT; SET NOT NULL; DROP CONSTRAINT` is the usual migration of a large table, and would have had the limits of one transaction. Only a constraint on rows that are yet to be filled or copied does so. The first version crashed every node if the transaction also dropped the referenced table, which `difftest` found.
- **`lastval`:** it missed a fill at `COMMIT`, and preferred a late fill inside the transaction to later draws. Each home's progress row now carries its last draws, and every draw has the order of its statement.
- **Dropped columns:** one that its own transaction dropped drew nothing. It is now filled before the drop, if its sequence remains. `TRUNCATE` and `DROP TABLE` still discard a fill, since it would give them the limits of one transaction. The manual says so.
- **`DISCARD SEQUENCES`:** the `constraints` tester found that a pending fill defined `lastval` afterwards. The session now ignores the draws of such a fill.
- **Tests:** `TestStagedMigrationIsOneTransaction`, `TestFillKeepsTheTypeOfItsStatement`, `TestRollbackKeepsTheFilledValuesThatWereRead`, `TestDroppedConstraintIsValidatedInSteps`, `TestPendingWorkInAnotherHomeReachesItsSession` and the suite `migrations` in `difftest`.
- **Cost:** such a fill is subject to the limits of one transaction. A migration that adds and drops a constraint is staged, so it needs the homes of the table.

## `TRUNCATE` and `DROP TABLE` after the new column (open)

- **Tried** in commit e2126dbd: fill the table first, as before `DROP COLUMN`. `currval` and the later keys then match PostgreSQL in `difftest`.
- **Why it failed:** With rows of 200 bytes, `ADD COLUMN number serial; TRUNCATE` took 5.3 s instead of 0.08 s on 100,000 rows. On 400,000 it got 54000 instead of committing in 0.4 s. That is worse than a sequence with fewer gaps.
- **Considered, not built:** Drawing in steps at `COMMIT`, as part of a `DroppedValidation`. A later `INSERT` or `setval` of the transaction must follow those draws, so a truncation with a reload would still have the limits of one transaction.

## Outcome

Fixed as in e2126dbd, for program version 4: the table is filled before `TRUNCATE` or `DROP TABLE` if the sequence remains. The earlier judgment is reversed, because 54000
changes nothing and the client can truncate first, whereas different keys are a wrong answer. The costs above still apply. The suite `migrations` in `difftest` has the cases.

# Five gaps in the verification of interactive transactions

Found by the `concurrency` tester. `TestStagedMigrationIsOneTransaction` shows the first, and `TestInteractiveVerification` the others.

| Symptom | Cause | Fix |
|---|---|---|
| A migration committed although a `global` table that it had read had changed | A stage without a homed record replayed no call | It always has one then |
| One transaction saw two states of a `global` table | A read of a table that was never written left no trace, so a lock could move the snapshot | Every read sets a flag |
| A 42P01 that was rolled back was not verified | A statement that does not compile stays out of the record | The record verifies the catalog's version instead. Any DDL then gives 40001, which is the cost |
| `ADD PRIMARY KEY`, a read and `ROLLBACK TO` always gave 40001 | The steps copied the rows, and the record's undone copy met them | The commit completes the table in the record |
| An `UPDATE` whose function changed its row succeeded, and `COMMIT` always gave 40001 | Only the replay checked for 27000 | A run on a snapshot checks its own writes |

**A sixth.** A rolled-back 22023 or 42501 of `SET ROLE` was not verified. The record now has a query of that role, by a hash of its
name, so unrelated DDL causes no conflict. The test is `TestSessionStateBesideOtherSessions`.

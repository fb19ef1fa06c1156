# F213: a migration neither indexed nor validated the rows that it copied from a global table

- **Found by** the `ledgers` tester.
- **Symptom:** `CREATE TABLE; INSERT ... SELECT FROM global.products; CREATE UNIQUE INDEX; ADD CHECK` published duplicates, a violated `CHECK` and an empty index, if the global rows were committed after the migration's snapshot.
- **Cause:** DDL takes a new table to be empty until the gateway notes homed writes. It did so only if the run on the snapshot had touched a home, but the homed record runs on later global rows.
- **Fix:** The note follows any statement that may write homed rows.
- **Test:** `TestMigrationValidatesRowsThatOnlyItsCommitCopies`.
- **Cost:** A migration in which such a statement writes nothing, and which then adds a constraint or an index to a new table, is staged. So it cannot also write rows of a `global` table.

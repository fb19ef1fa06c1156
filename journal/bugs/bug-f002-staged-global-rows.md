# A staged migration lost concurrent rows of a global table

- **Found by** the `histories` and `concurrency` testers.
- **Symptom:** a migration altered a `global` table and indexed a homed one. Rows that another session inserted meanwhile were lost, unindexed or unvalidated.
- **Cause:** DDL completes a global table on the gateway's snapshot. A stage carries only the catalog's writes, and neither locked that table nor repeated the pass.
- **Fix:** the stage locks writes to each global table that the transaction reads, changes or drops, and the transaction always gets a homed record. That record repeats the DDL and verifies the results on the locked rows. If it would write a global row, it fails: 40001 inside `BEGIN`, and otherwise the 0A000 that it would have got with that row in its snapshot. Comparing the rows with the snapshot instead was rejected, because a busy table would starve the migration.
- **Tests:** `TestStagedMigrationIsOneTransaction` and `TestLockedGlobalTableStaysReadable`.
- **Cost:** writes to those tables wait for the migration. Reads of them no longer do.

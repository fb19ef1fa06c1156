# The migration of a cut-off region locked the majority until the heal

- **Found by** the `known` and `concurrency` testers. The manual listed it as a limit.
- **Symptom:** the majority got 55P03 for its own rows and for all DDL, if the migration had other statements or an idempotency key.
- **Cause:** the row that says whether such a migration has committed was in its gateway's region.
- **Fix:** that row is in home `world`. The migration's record is therefore cross-border, a fence decides it, and any node of the majority publishes or discards the change. A stage from before program version 3 keeps its row in its region.
- **Test:** `TestStagedMigrationIsOneTransaction`.
- **Cost:** a migration with rows takes the wide-area round trips of a write to `world`, whose log also carries its record.

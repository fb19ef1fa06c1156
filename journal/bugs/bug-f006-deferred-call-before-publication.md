# A call that a migration deferred ran before its DDL

- **Found by** the `concurrency` and `histories` testers.
- **Symptom:** the call failed with 42883, ran the previous body, or inserted into a table that the migration then truncated.
- **Cause:** the queue entry commits with the migration's rows, one era before the publication, and no lock covers the queue.
- **Fix:** the stage records its transaction's start time, which is also in the key of each call that it defers. Those calls are postponed while the stage exists. Other calls continue.
- **Same cause:** 23505 for an idempotency key, and `committed` from `transaction_status`, also preceded the publication. Both now follow it.
- **Tests:** `TestStagedMigrationIsOneTransaction` and `TestOnlyCallsOfAStagedChangeAwaitItsPublication`.
- **Cost:** none.

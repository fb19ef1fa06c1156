# A migration published a foreign key over orphan rows

- **Found by** the `concurrency` tester.
- **Symptom:** a migration added `orders -> customers` and locked `orders` for another key. A concurrent delete of a referenced customer committed.
- **Cause:** the lock was set on a copy of the base definition, which replaced the one with the staged key.
- **Fix:** the lock is set on the enforcing definition, so the delete meets it and waits. A stage from before program version 3 loads as it did, since logged programs depend on the versions of its tables.
- **Test:** `TestLockedTableKeepsItsStagedForeignKey`.
- **Cost:** none.

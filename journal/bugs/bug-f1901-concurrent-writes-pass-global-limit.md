# F1901: concurrent writes pass the limit on `global` tables

- **Status:** Fixed for the writes of one gateway. It was a gap in the fix of F1805.
- **Found by** the tester of the fixes to memory bounds.
- **Symptom:** 90 sessions each inserted 7 MB at once, and the table reached 600 MiB against a limit of 128.
- **Cause:** Each write was compared with its own dry run's snapshot.
- **Fix:** A gateway adds its writes in flight to the newest snapshot.
- **Limits:** Writes that are in flight at several gateways at once can each take the remaining room. An exact limit would have to be applied by the replay, with a size that all nodes agree on.
- **Test:** `TestConcurrentWritesShareTheLimitOfGlobalTables`.

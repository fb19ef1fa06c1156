# F091: changing the ID of a row with a declared subject key looped until the timeout

**Symptom.** Found by the `privacy` tester. `UPDATE cards SET id = 11` got 57014 in auto-commit mode.

**Cause.** The move copies the row's values to another partition, but the plan loaded them only for a personal index. A value that was not loaded looks erased,
so the reconnaissance restarted.

**Fix.** An update or upsert that assigns the partition column loads the values.

**Tests.** `TestChangeOfThePartitionColumnLoadsTheValues`.

**Cost.** None.

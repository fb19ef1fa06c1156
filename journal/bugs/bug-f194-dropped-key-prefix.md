# A key prefix that had been dropped still joined two tables

- **Found by** the `identity` tester. `bd2cc5f` does not have it.
- **Symptom:** erasing a driver destroyed the backed-up value of the rider with that ID.
- **Cause:** any former foreign key made a dropped parent a predecessor.
- **Fix:** only a key that the parent's drop removed does. An earlier one causes 55000 if its table had personal columns.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup`.
- **Cost:** none.

# F822: a new owner kept the personal values of a truncated table

- **Status:** Fixed.
- **Found by** the tester of growth, with a `TRUNCATE` just before an added node.
- **Symptom:** The new owner stored thousands of the values past the deadline, and an erasure of their subject got `purged_at`.
- **Cause:** A node deletes a dropped relation once. The new owner finished first, and then installed the rows that the old owner had not deleted yet. Only the handoff made it scan again.
- **Fix:** A copy omits the rows whose deletion is queued or done at the new owner. The second scan after the handoff is gone.
- **Test:** `TestNewOwnerStoresNoCopiedRowOfARelationThatItHasDeleted`.

# F1823: a node that joins after a recovery accepts a value, which the repeated erasure destroys

- **Status:** Fixed. It came with the fix of F471, so no release had it.
- **Found by** the tester of the fixes to backups.
- **Symptom:** The backup volume was absent after a recovery. A node that then started on an empty disk returned an erased value and acknowledged a new one, which the repetition later erased.
- **Cause:** Only the nodes that took part in the recovery withheld personal values.
- **Fix:** Each node stores the ID of the history that it has seen. One that starts in another withholds personal values until the ledger has no erasure that the rows lack. So after any recovery, a node on an empty disk needs the directory of the registered backups once.
- **Test:** `TestRecoveredClusterWithholdsValuesUntilItHasReadTheLedger`.

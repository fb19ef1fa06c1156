# F1370: a tentative erasure omits the holders that only a continuous backup's changes have

- **Status:** Fixed.
- **Found by** the tester of the fixes to erasures, by reading.
- **Symptom:** A deferred call erased the `'former'` holder of a key, whom only the changes had. Its tentative entry selected nothing, so a restore after a loss of the cluster between the commit and its record would return her values without a warning.
- **Cause:** `RecordAttempt` built its input from the requests alone, without the holder rows that the check and the record pass to the rule.
- **Fix:** The check and the tentative entry build their input with one function. The ledger's format is unchanged, and holder rows list earlier holders only from cluster version 5.
- **Cost:** Under a continuous backup, a deferred erasure reads its holder rows once more.
- **Test:** `TestTentativeErasureSelectsAHolderThatOnlyChangesHave` cuts the ledger back to the entry. It then restores.

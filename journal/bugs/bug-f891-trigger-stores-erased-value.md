# F891: a later trigger stores the value that an earlier trigger has erased

- **Status:** Fixed.
- **Found by** the tester of privacy and access control.
- **Symptom:** One `UPDATE` erased a rider and copied `OLD.name` to the rider's history. The erasure got `purged_at`, and the name stayed. A PL/pgSQL variable did the same.
- **Cause:** Triggers' rows and variables keep their references across an erasure, and a write checked only their subject.
- **Fix:** From cluster version 5 on, a transaction records the partitions that it erases. A value of one can be stored only if, since that erasure, it has been stored from a client's argument or computed from
  such new data. Any other gets 42501.
  - Listing the erased references was rejected. It misses values that were overwritten or derived before the erasure, unless every transaction records each derivation.
  - Storing NULL instead was rejected, since a value that mixes erased and new data would be lost silently.
- **Cost:** The statement fails until the erasing trigger fires last. After an erasure, the transaction keeps one map entry for each value that it stores or computes.
- **Tests:** `sql/testdata/version4/trigger_personal_values.txt`, with both versions, and `TestTriggersAndRepeatedWordsKeepPersonalValuesAtHome`.

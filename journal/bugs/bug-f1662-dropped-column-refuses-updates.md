# F1662: updates were refused because of a personal column that no longer existed

- **Status:** Fixed from cluster version 5. A cluster that has had a backup still refuses the change of a key, by design.
- **Found by** the tester of the fixes to the purge.
- **Symptom:** After `DROP COLUMN`, a new owner for a card got 42501 until its child rows were rewritten. A new partition key got 0A000 for good.
- **Cause:** Both checks counted dropped fields as personal values.
- **Fix:** The change of an owner clears the dropped fields of the rows that it takes along. A key may change if only dropped columns were personal and no backup was ever taken, since each moved row loses those fields.
  A backup may hold the values under the old key, where an erasure of the new one would not look.
- **Cost:** The change of an owner writes those rows.
- **Tests:** `TestChangeOfAnOwnerOrAKeyClearsDroppedValues`, and `dropped_personal_columns.txt` of `TestVersion4Scripts`.

# F1860: a slot omitted `UPDATE t SET c = c` on a row with a dropped column

- **Status:** Fixed. No release had it.
- **Found by** the tester of the fix of [F1661](bug-f1661-removal-of-dropped-values-reaches-a-slot.md).
- **Symptom:** An operator who resent rows with such an update got nothing for those that had not been written since a `DROP COLUMN` or a conversion.
- **Cause:** That fix omitted each write that changed only fields of no column, and every update sets those to NULL.
- **Fix:** The decoder omits only the writes that have the mark of the removal, which no statement sets.
- **Cost:** None.
- **Tests:** `TestOnlyTheRemovalOfADroppedValueIsNotSent`, `TestChangeOfAnOwnerOrAKeyClearsDroppedValues`.

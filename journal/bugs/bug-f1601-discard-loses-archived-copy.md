# F1601: the discard of a truncated table's values lost a committed copy in the continuous backup

- **Status:** Fixed.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** A transaction in doubt copied a value within a table that was truncated meanwhile. A restore to just before the truncation gave XX001 for it, without a warning. No release has this.
- **Cause:** The fix of F1241 spared no partition for a write to a dropped relation. The search in other zones also took the marker of a discarded value for the value.
- **Fix:** Such a write spares its partition, and the marker counts as a lost value.
- **Cost:** That partition keeps its values until the heal (F923).
- **Test:** `TestDroppedRowsInDoubtKeepOnlyTheValuesThatMayBeCopied`, `TestDiscardedValueIsNotRecovered`.

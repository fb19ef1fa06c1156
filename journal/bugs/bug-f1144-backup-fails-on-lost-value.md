# F1144: a backup fails if a lost personal value is overwritten meanwhile

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** After a recovery, a backup failed with `a personal value has left this node` if a value with XX001 was overwritten before the export reached it.
- **Cause:** The export asks the other zones for a lost value, and took the answer that it was superseded for a dropped table.
- **Fix:** If the node had the marker of a lost value, the backup stores that marker, as it does without the write.
- **Cost:** If another zone still had the value and had not yet copied it, the backup lacks it. The verification and the restore count it as lost.
- **Test:** `TestExportKeepsTheMarkerOfALostValueThatIsOverwritten`.

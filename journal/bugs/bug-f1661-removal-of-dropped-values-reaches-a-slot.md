# F1661: the removal of a dropped personal column reached a slot as updates

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to the purge.
- **Symptom:** After `DROP COLUMN`, a slot sent every row as an update with unchanged values. If the next migration had locked the table, those had its new column as NULL, and a subscriber stopped with 23502.
- **Cause:** The decoder sent each write of a published table, and took a write of a locked one for that of the staged change.
- **Fix:** It omits a write that changes a field of no column, and no other. The write keeps its number.
- **Rejected:** Making the removal wait for the lock, which would delay the purge.
- **Cost:** An `UPDATE` that changes no column is not sent if it happens to remove a dropped value.
- **Test:** `TestWriteOfOnlyHiddenFieldsIsNotSent`.

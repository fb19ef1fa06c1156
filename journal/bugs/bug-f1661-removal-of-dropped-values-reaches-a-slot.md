# F1661: the removal of a dropped personal column reached a slot as updates

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to the purge.
- **Symptom:** After `DROP COLUMN`, a slot sent every row as an update with unchanged values. If the next migration had locked the table, those had its new column as NULL, and a subscriber stopped with 23502.
- **Cause:** The decoder sent each write of a published table, and took a write of a locked one for that of the staged change.
- **Fix:** The removal leaves a mark in the dropped field, where a statement writes NULL. The decoder omits a write that only sets such marks, and the write keeps its number. The first fix omitted too much ([F1860](bug-f1860-update-without-a-change-is-not-sent.md)).
- **Rejected:** Making the removal wait for the lock, which would delay the purge.
- **Cost:** None. The backfill of a personal unique index is still sent as updates.
- **Test:** `TestOnlyTheRemovalOfADroppedValueIsNotSent`.

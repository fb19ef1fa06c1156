# F1423: a long stop after a truncation loses archived values

- **Status:** Fixed.
- **Found by** the tester of the later fixes to erasures.
- **Symptom:** The owner table of an unarchived row is truncated, and all zones stop for over four fifths of the purge deadline. A restore warns, and the row's value gives XX001.
- **Cause:** `shouldAwaitArchive` counts the downtime, so a start deletes the owners before the archiver reads them. It is a cost of the fix of F1312.
- **Fix:** The archive no longer depends on the hold. If the owner's row is gone, the writer reads it from the backup's first part and chain, through a temporary store. The hold only spares that read, and lasts a quarter of the deadline.
- **Rejected:** Counting only the time during which the cluster runs needs a stored clock, and still loses the values after a long stall.
- **Cost:** After a stall or stop of over a quarter of the deadline that includes such a truncation, the writer reads the whole chain once for each truncated table that it needs. The archive waits meanwhile.
- **Test:** `TestContinuousBackupReadsPurgedOwnersFromItself`.

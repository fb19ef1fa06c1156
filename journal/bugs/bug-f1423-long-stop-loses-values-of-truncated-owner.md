# F1423: a long stop after a truncation loses archived values

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to erasures.
- **Symptom:** The owner table of an unarchived row is truncated, and all zones stop for over four fifths of the purge deadline. A restore warns, and the row's value gives XX001.
- **Cause:** `shouldAwaitArchive` counts the downtime, so a start deletes the owners before the archiver reads them. It is a cost of the fix of F1312.
- **Test:** None yet. The tester repeated it on real processes, and its control held.

# F1261: a `BEFORE` trigger that returns NULL copies `NEW`'s personal values to another subject

- **Status:** Fixed.
- **Found by** the tester of the fixes to the change feed and to triggers.
- **Symptom:** The copy outlasted the rider's erasure.
- **Cause:** The fix of F890 compared the copies only with a row that was written.
- **Fix:** It compares them with the old row of a skipped update, and with the proposed row of a skipped insertion.
- **Cost:** A trigger cannot redirect the personal values of an existing subject to a table of other subjects ([F1350](bug-f1350-merging-trigger-is-refused.md) exempts a new one). A copy that an exception handler has undone is refused too.
- **Test:** `sql/testdata/version4/trigger_subjects.txt`.

# F1341: an UPDATE with `column && list` gets 54000

- **Status:** Fixed.
- **Found by** the tester of the fixes to limits.
- **Symptom:** 20,000 rows and a list of 1,000 IDs used up the steps. It was a regression from the fix of F965.
- **Cause:** The containment of arrays sorted its second operand for each row, and that sort had become charged.
- **Fix:** It sorts the shorter operand.
- **Cost:** The same form on `jsonb`, which took 8 s before, still gets 54000.
- **Test:** `TestOverlapWithALongListCostsAboutAsMuchAsBefore`.

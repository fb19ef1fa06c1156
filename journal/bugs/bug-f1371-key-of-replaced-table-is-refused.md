# F1371: 'both' refuses a key that only the replaced table can have

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** A table was replaced by one whose enum key lacks a label. Erasing that label got 22P02 even with `'both'`, although a backup had the subject. A narrower integer or a text key that became a number did the same.
- **Cause:** The key was converted for the named table before any related table was considered.
- **Fix:** If that conversion fails, `'both'` erases the key in the related tables that can have it. Other answers keep the error, since they mean a holder of the named table.
- **Limits:** A table that only the changes of an earlier cluster have is not considered, so the error stays.
- **Test:** `TestBothReachesAKeyThatOnlyTheReplacedTableCanHave`.

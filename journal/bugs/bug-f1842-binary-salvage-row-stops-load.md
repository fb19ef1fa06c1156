# F1842: a binary row of a salvage export stops the load

- **Status:** Fixed for a table with a primary key. In any other, an array of enums in a row of over 64 MiB of text can still stop the load.
- **Found by** the tester of the fixes to recovery.
- **Symptom:** `load.sql` failed if such a row had an array of enums, or a disclosed copy of its personal value.
- **Cause:** The binary format of an array has the OID of its element type, which differs in the new cluster. The row also bypassed the search for repeated values.
- **Fix:** An `UPDATE` stores those columns afterwards, as for the other rows that repeat a value.
- **Test:** `TestSalvageLoadsARowWhoseTextExceedsTheLimitOfCopy`.

The expected failure `F1842` shows what remains.

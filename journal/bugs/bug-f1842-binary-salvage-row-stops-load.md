# F1842: a binary row of a salvage export stops the load

- **Status:** Fixed, unless the row exceeds 64 MiB in the binary format too.
- **Found by** the tester of the fixes to recovery.
- **Symptom:** `load.sql` failed if such a row had an array of enums, or a disclosed copy of its personal value.
- **Cause:** The binary format of an array has the OID of its element type, which differs in the new cluster. The row also bypassed the search for repeated values.
- **Fix:** As in PostgreSQL, a binary array of enums may have the OID of any type that is not built in. An `UPDATE` stores a repeated value afterwards, as for the other rows.
- **Tried for the remainder (commit `241f7c55`):** An `UPDATE` for each personal value of such a row. A statement's text is limited to 8 MiB, so the load stopped there instead. The values would have to be loaded in pieces.
- **Test:** `TestSalvageLoadsARowWhoseTextExceedsTheLimitOfCopy`.

The expected failure `F1842` shows what remains.

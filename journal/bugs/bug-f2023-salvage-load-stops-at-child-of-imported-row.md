# F2023: `load.sql` stops at the child of a row that needs `domicile import`

- **Status:** Fixed. [F1487](bug-f1487-salvage-loses-definitions.md) has the case of a large row in a table whose name has a line break.
- **Found by** the tester of the fixes to salvage.
- **Symptom:** A subject's text had a line `\.`. The `\copy` of its child got 23503, and the later tables stayed empty.
- **Cause:** Such a row was left for after the script, although subject links precede the rows.
- **Fix:** If other rows may belong to it, the script loads it with an `INSERT`, or from a binary file.
- **Test:** `TestSalvageImportsAnErasedRowIntoTheSchemaOfAnotherRegion`.

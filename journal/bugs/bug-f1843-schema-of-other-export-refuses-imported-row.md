# F1843: the schema of one region's salvage export refuses a row of another

- **Status:** Fixed. It was a regression of the fix of F1487, which no release has.
- **Found by** the tester of the fixes to recovery.
- **Symptom:** `domicile import` refused the NULL of an erased value in a `NOT NULL` personal column.
- **Cause:** `schema.sql` omitted that constraint only if its own export had such a row for `domicile import`.
- **Fix:** The `load.sql` of the home with that row inserts it, under the exemption of a dump.
- **Test:** `TestSalvageImportsAnErasedRowIntoTheSchemaOfAnotherRegion`.

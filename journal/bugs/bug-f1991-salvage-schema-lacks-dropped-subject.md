# F1991: `schema.sql` of a salvage stops at a table whose data subject was dropped

- **Status:** Fixed.
- **Found by** the author of the fix of F1487.
- **Symptom:** After `DROP TABLE drivers CASCADE`, the `CREATE TABLE` of a child with personal columns got `has personal columns and no data subject`.
- **Cause:** A table can outlast its subject, but cannot be created without one.
- **Fix:** The script creates a temporary subject table for it, and drops that.
- **Limits:** `post-data.sql` cannot add the other foreign keys of that table, and prints that error for each.
- **Test:** `TestSalvageLoadsPersonalValuesWithoutADataSubject`.

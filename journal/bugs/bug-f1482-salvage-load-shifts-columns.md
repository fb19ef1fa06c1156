# F1482: the salvage of several regions loads values into other columns

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** One region was down during `DROP COLUMN phone; ADD COLUMN tier text`. Its `load.sql` then put the personal phone numbers into the shared column `tier` of the newest `schema.sql`, without an error.
- **Cause:** `\copy` loads by position, and nothing tied `load.sql` to the schema of its own export.
- **Fix:** `schema.sql` gives each table a comment with a digest of its ID and of the fields and types of its columns. `load.sql` compares the digests of all its tables before it sends a row, and `post-data.sql` restores the comments.
- **Rejected:** A list of column names, which misses a `TRUNCATE` and a column that was dropped and added again.
- **Cost:** Two more statements for each table. `load.sql` is refused after `post-data.sql`. The `post-data.sql`, `world` and `global` of an outdated export with equal tables are not detected, so the manual asks for the newest.
- **Test:** `TestSalvageLoadsNoRowsIntoTheSchemaOfALaterExport`.

# F2002: the dump of a table without columns does not load

- **Status:** Fixed.
- **Found by** the developer of SQL, from a tester's lead.
- **Symptom:** Its `COPY` got 42601, so the table stayed empty.
- **Cause:** The gateway turned each row into an `INSERT` with an empty list of columns, and took an empty line for one field.
- **Fix:** It writes `DEFAULT VALUES`, and such a line has no field. Earlier releases replay that statement too, so this needs no gate.
- **Test:** `TestCopyLoadsATableWithoutColumns`.

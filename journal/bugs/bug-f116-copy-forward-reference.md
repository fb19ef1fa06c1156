# COPY checked foreign keys after each row

**Found by.** The `sql` and `concurrency` testers.

**Symptom.** A table's own dump got 23503 if a row preceded the row that it references.

**Cause.** `COPY` is one `INSERT` for each row, and each ended with its checks.

**Fix.** Those statements have a reserved alias, which a replay sees too. A missing parent in the same table is checked again by
the last row, and the error names the referencing row. One `INSERT` for all rows would not fit the limits of a statement, and
sorting the rows would not handle cycles.

**Test.** `TestCopyMatchesItsStatement` in `e2e`.

**Cost.** Each forward reference is looked up twice, and held in memory until the last row.

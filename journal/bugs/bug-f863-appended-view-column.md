# F863: a column that is appended to a view changes the rows of other views

- **Status:** Fixed from cluster version 5 on. A view that has already changed keeps its new meaning.
- **Found by** the tester of SQL.
- **Symptom:** The new column entered a `*`, a `NATURAL JOIN` or a correlated name of a view that read the replaced one.
- **Cause:** A view hid the later columns of its tables, but not those of its views.
- **Fix:** The replacement stores the earlier column count in each reader, `View.InputColumnCounts`. So it also covers the views of version 4, and a reader with `SELECT *` does not prevent it.
- **Tests:** `definitions.sql` of the differential test, and `testdata/version4/stored_definitions.txt`.

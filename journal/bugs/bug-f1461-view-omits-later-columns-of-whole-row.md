# F1461: a whole row in a view omits the columns that its table gains later

- **Status:** Fixed for shared columns, in a view that is defined from cluster version 5 on.
- **Found by** the tester of clients and SQL.
- **Symptom:** After `ADD COLUMN`, `to_jsonb(t)` in a view lacked the column. PostgreSQL freezes only a `*` and the resolution of names.
- **Cause:** A later column was hidden from the whole row too.
- **Fix:** A whole row has the later shared columns, and the view does not depend on them. A dump writes a partial row only if the row omits a column or the input needs an alias.
- **Kept:** An earlier view keeps its columns until it is replaced, so that an upgrade shows its readers no further data. A later personal column is omitted, since it would make the result personal.
- **What remains:** A partial row in a loaded dump gains no further columns.
- **Tests:** The suite `conversions` in `difftest`, `sql/testdata/version4/whole_rows.txt` and `TestGeneratedViewsKeepTheirRowsInAnExport`.

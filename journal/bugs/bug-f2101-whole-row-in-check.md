# F2101: `ROW(t.*)` in a check has the columns that its table gains later

- **Status:** Fixed for `ROW(t.*)` in a table without personal columns from cluster version 5 on, and for the other forms from version 6 on.
- **Found by** the tester of clients and SQL.
- **Symptom:** After `ADD COLUMN`, `CHECK (row(t.*) IS NOT NULL)` refused rows that PostgreSQL accepts, and stored rows violated it. With such a check, a rename got 42601, and `ADD CONSTRAINT` got 42703.
- **Cause:** The catalog keeps the text of a check, so the `*` was expanded at each compilation. PostgreSQL expands it once.
- **Fix:** A new check lists the columns, as a `WHEN` clause does.
- **Second fix:** `ROW(public.t.*)` is expanded too. A stored check that still has a `*` is expanded by the next `ALTER TABLE`, before that changes a column, so no pass over the catalog is needed. A rename of the table renames its bare whole rows.
  A new check whose whole row has a personal column gets the 0A000 of one that names the column, since an erasure would leave a row that violates it. So does a new personal column under a bare whole row.
- **Cost:** The dump of a table with such an earlier check no longer loads until the check is removed from it.
- **Tests:** The suite `definitions` in `difftest`, and `sql/testdata/version5/whole_row_checks.txt`.

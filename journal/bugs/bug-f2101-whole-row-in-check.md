# F2101: `ROW(t.*)` in a check has the columns that its table gains later

- **Status:** Fixed for `ROW(t.*)` in a table without personal columns, from cluster version 5 on. Open for the other forms.
- **Found by** the tester of clients and SQL.
- **Symptom:** After `ADD COLUMN`, `CHECK (row(t.*) IS NOT NULL)` refused rows that PostgreSQL accepts, and stored rows violated it. With such a check, a rename got 42601, and `ADD CONSTRAINT` got 42703.
- **Cause:** The catalog keeps the text of a check, so the `*` was expanded at each compilation. PostgreSQL expands it once.
- **Fix:** A new check lists the columns, as a `WHEN` clause does.
- **What remains:** `ROW(public.t.*)` and the checks of earlier versions are not expanded. Neither is that of a table with personal columns: a check cannot name those, so the expansion would refuse a definition that `a83b7af` accepts, and its dump.
  These and a bare whole row, as in `CHECK (t IS NOT NULL)`, still make a rename of the table fail. Only `CREATE TABLE` accepts a bare one.
- **Tests:** The suite `definitions` in `difftest`, and the expected failure `F2101`.

# F862: an `AFTER` trigger evaluates `WHEN` at the end of the statement

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** `pg_trigger_depth() = 0` held for cascaded rows, and a function saw all rows of the statement.
- **Cause:** The clause was part of the queued call.
- **Fix:** From cluster version 5 on, it is evaluated when the row changes, and only matching rows are queued.
- **Test:** `difftest/testdata/trigger_order.sql` compares with PostgreSQL, and `sql/testdata/version4/triggers.txt` has both versions.

# F868: an upsert on a partial index updates a row that is outside the index

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** `DO UPDATE` overwrote a row for which PostgreSQL gives 23505.
- **Cause:** Rows outside the predicate have entries too. If the index has all columns of the primary key, they equal those of selected rows.
- **Fix:** From cluster version 5 on, the predicate is evaluated on the row that is found.
- **Test:** `difftest/testdata/trigger_order.sql` compares with PostgreSQL, and `sql/testdata/version4/triggers.txt` has both versions.

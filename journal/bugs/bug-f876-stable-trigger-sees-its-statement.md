# F876: a `STABLE` trigger function, or one in `WHEN`, sees the writes of its statement

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** It counted 0, 1 and 2 rows, where PostgreSQL counts 0 each time.
- **Cause:** Every trigger cleared the statement's snapshot.
- **Fix:** From cluster version 5 on, the triggers of the statement's own table keep it for the clause and for a stable body. Those that a foreign key action fires, and those of `COPY`, still see the earlier writes.
- **Test:** `difftest/testdata/trigger_order.sql` compares with PostgreSQL, and `sql/testdata/version4/triggers.txt` has both versions.

# F869: `AFTER` triggers always follow foreign keys, whatever their names

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** A trigger `"ArchiveOrder"` ran after the cascade, and archived no row.
- **Cause:** The foreign key work of a row was always queued first.
- **Fix:** From cluster version 5 on, a trigger whose name sorts before `RI_ConstraintTrigger` is queued ahead of it. In a `COPY`, all `AFTER` triggers still wait for the last row, and a key to another table does not.
- **Test:** `difftest/testdata/trigger_order.sql` compares with PostgreSQL, and `sql/testdata/version4/triggers.txt` has both versions.

# F874: a `BEFORE` trigger that returns NULL can act on a stale `OLD`

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** A soft delete paid out an outdated balance.
- **Cause:** The test for a modified row followed the triggers, and was omitted if one skipped the row.
- **Fix:** From cluster version 5 on, it also precedes them, and gives 27000.
- **Test:** `difftest/testdata/trigger_order.sql` compares with PostgreSQL, and `sql/testdata/version4/triggers.txt` has both versions.

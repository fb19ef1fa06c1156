# F870: a foreign key that is added after `DISABLE TRIGGER ALL` is not enforced

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** The key was validated, and later writes skipped it on both sides.
- **Cause:** The flag belonged to the table, not to each side of a key.
- **Fix:** From cluster version 5 on, a table counts these statements, and a new key stores the count of each disabled side. It is enforced until that count changes. So disabling a parent changes no other table's definition.
- **Test:** `difftest/testdata/trigger_order.sql` compares with PostgreSQL, and `sql/testdata/version4/triggers.txt` has both versions.

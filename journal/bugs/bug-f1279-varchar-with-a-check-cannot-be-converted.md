# F1279: a `varchar` column with a `CHECK` cannot become an enum or an integer

- **Status:** Fixed.
- **Found by** the tester of the fixes to upgrades.
- **Symptom:** The conversion got 42883, which PostgreSQL does not give. That was a regression of the fix of F864.
- **Cause:** Only the literals kept their type. PostgreSQL also stores a cast to `text` on a `varchar` column.
- **Fix:** The conversion adds that cast to the column's uses in checks and indexes.
- **Test:** `difftest/testdata/definitions.sql`.

# F1127: a conversion gets 42804 although the column's default has the new type

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of clients and connectors.
- **Symptom:** To remove an enum label, drizzle-kit converts the column to `text`, sets a default of the new enum, and converts it again. PostgreSQL accepts that.
- **Cause:** `convertColumn` tests the cast from the column's old type. PostgreSQL strips the implicit casts of the default, and tests the type that remains.
- **Fix:** The conversion tests the type of the default's expression.
- **Tests:** The suite `conversions` in `difftest`, and `sql/testdata/version4/conversions.txt`.

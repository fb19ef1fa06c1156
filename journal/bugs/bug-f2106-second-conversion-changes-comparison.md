# F2106: after two conversions of a column, a check compares in another type than in PostgreSQL

- **Status:** Fixed from cluster version 6 on. It was a remainder of F2000.
- **Found by** the tester of the fixes to SQL.
- **Symptom:** A `numeric` column with `CHECK (x > 1)` was converted to `integer`, and then to `double precision`. The check accepted 1.0000000000000002. PostgreSQL refuses it, since its check is `x::numeric > 1::numeric`, and that cast keeps 15 digits.
- **Cause:** The first conversion omits the cast of a small integer that is compared with an integer column, so the second cannot know that the comparison was numeric.
- **Fix:** The conversion writes that cast too, as PostgreSQL does. A bounded add accepts a numeric constant without a fraction as a limit, so the updates of the column keep that plan.
- **Rejected:** A second text in the catalog, with all casts, which every rename and conversion would have to maintain.
- **Cost:** As in PostgreSQL, a query must repeat the cast to use a partial index on the converted column.
- **Tests:** The suite `conversions` in `difftest`, and `sql/testdata/version5/converted_checks.txt`.

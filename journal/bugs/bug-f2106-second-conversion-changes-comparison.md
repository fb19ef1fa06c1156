# F2106: after two conversions of a column, a check compares in another type than in PostgreSQL

- **Status:** Open. It is what remains of F2000.
- **Found by** the tester of the fixes to SQL.
- **Symptom:** A `numeric` column with `CHECK (x > 1)` was converted to `integer`, and then to `double precision`. The check accepted 1.0000000000000002. PostgreSQL refuses it, since its check is `x::numeric > 1::numeric`, and that cast keeps 15 digits.
- **Cause:** The first conversion omits the cast of a small integer that is compared with an integer column, so the second cannot know that the comparison was numeric.
- **Why it is open:** Writing that cast would keep updates from being bounded adds, and queries from using a partial index. Recording it apart from the text needs a new field of the catalog. It was not attempted.
- **Test:** The expected failure `F2106`.

# F2000: `ALTER COLUMN TYPE` between numeric types changes the arithmetic of checks and indexes

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the developer of SQL, from a tester's lead.
- **Symptom:** After a change from `numeric` to `integer`, `CHECK (x / 2 > 0)` refused 1, and a unique index on `(x / 2)` took 2 and 3 for duplicates. PostgreSQL accepts both.
- **Cause:** The catalog keeps the text of an expression, so its operators were resolved again. PostgreSQL stores the implicit casts. Only string literals had kept their types.
- **Fix:** The conversion writes out each implicit cast between integers, numerics and floats that it would remove or change. It omits that of a small integer that is compared with an integer column, which changes no result.
- **Cost:** As in PostgreSQL, a query or `ON CONFLICT` must repeat those casts to match the index.
- **Test:** The suite `conversions` in `difftest`.

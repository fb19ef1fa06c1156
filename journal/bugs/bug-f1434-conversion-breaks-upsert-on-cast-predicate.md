# F1434: a conversion breaks upserts on a partial index with a cast

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** An index predicate casts a `varchar` column to `text`, as PostgreSQL dumps it, and the column becomes an enum. Upserts then get 42P10.
- **Cause:** `keepLiteralTypes` refuses only if it has added the cast itself. It remains of F1351.
- **Fix:** The conversion gets 42P17, as in PostgreSQL, if an index casts the column to a string type, whoever has written the cast.
- **Test:** The suite `conversions` in `difftest`.

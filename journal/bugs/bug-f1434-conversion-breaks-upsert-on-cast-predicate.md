# F1434: a conversion breaks upserts on a partial index with a cast

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** An index predicate casts a `varchar` column to `text`, as PostgreSQL dumps it, and the column becomes an enum. Upserts then get 42P10.
- **Cause:** `keepLiteralTypes` refuses only if it has added the cast itself. It remains of F1351.
- **Test:** None yet. The tester repeated it on real processes, and its control held.

# F1940: a dump does not load if a default or an index has `AT TIME ZONE`

- **Status:** Fixed. Outside a dump, the catalog has the parentheses from cluster version 5 on.
- **Found by** the tester of clients and SQL.
- **Symptom:** `pg_dump` exited 0, and its `CREATE TABLE` got 42601 after `SET DEFAULT now() AT TIME ZONE 'utc'`, or one with `IS NULL`, `NOT` or `IN`. So did its `CREATE INDEX` for a key with `AT TIME ZONE`.
- **Cause:** The catalog returned the stored text of a default, but a column definition accepts fewer operators than `SET DEFAULT`. An index key had no parentheses if it was a call, which that operator is to the parser.
- **Fix:** Both get parentheses if the statement would not parse without them.
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`.

# F1942: a dump does not load if an index has the key `(ts AT TIME ZONE 'utc')` or `(true)`

- **Status:** Fixed, with [F1940](bug-f1940-dump-lacks-parentheses.md).
- **Found by** the tester of clients and SQL.
- **Symptom:** Its `CREATE INDEX` got 42601.
- **Cause:** A key had no parentheses if it was a call or a single token.
- **Fix:** It gets them if the statement would not parse otherwise.
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`.

# F1361: a dumped view sees the later columns of a table with the name of a `WITH` query

- **Status:** Fixed.
- **Found by** the tester of the fixes to restores.
- **Symptom:** `WITH riders AS (SELECT * FROM riders) SELECT * FROM riders` was restored with a further column. That was a regression of the fix of F849.
- **Cause:** The dump took every relation with such a name for the `WITH` query, whatever its scope. So the table got no schema, and was not rewritten.
- **Fix:** The dump follows the scopes. A session with an empty `search_path` still accepts the name without its schema, so that earlier dumps load.
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`, views `shadowed` and `scoped`.

# F1462: renaming a column misses `(NEW).column` in a `WHEN` clause

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of clients and SQL.
- **Symptom:** Updates failed after the rename, and the trigger then tested a later column of the old name.
- **Cause:** `listColumnTokens` recognized only `NEW.column` and `OLD.column`. Dropping or converting the column missed the dependency too.
- **Fix:** It also recognizes a field that follows a parenthesis.
- **Test:** The suite `conversions` in `difftest`.

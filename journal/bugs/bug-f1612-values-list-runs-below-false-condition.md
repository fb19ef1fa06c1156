# F1612: the fix of F949 missed a `VALUES` list in `FROM`

- **Status:** Fixed.
- **Found by** the tester of the fixes to SQL.
- **Symptom:** A routine in the list ran although `WHERE NOT EXISTS` was false, so an account was charged three times.
- **Cause:** The list was not marked as having side effects.
- **Fix:** It is marked. The one-time filter needs cluster version 5.
- **Test:** The suite "one-time filter" of `difftest`.

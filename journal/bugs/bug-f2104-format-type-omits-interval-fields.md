# F2104: `format_type` omits the fields and the precision of an interval

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of clients and SQL.
- **Symptom:** A column of type `interval day` or `interval(2)` was shown as `interval`.
- **Cause:** Only a dump used the form of a declaration.
- **Fix:** `format_type` uses it for every interval.
- **Test:** The suite `definitions` in `difftest`.

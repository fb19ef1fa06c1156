# F2001: an update skips a `CHECK` that casts `'{now}'::text[]` to `timestamp[]`

- **Status:** Fixed, from cluster version 5 on. No release accepts the keyword.
- **Found by** the developer of SQL, from a tester's lead.
- **Symptom:** An update of another column committed after the row had expired. PostgreSQL gives 23514.
- **Cause:** The fix of [F1611](bug-f1611-update-skips-check-with-clock-cast.md) marked only the casts of scalars as reading the clock.
- **Fix:** It marks those of arrays too.
- **Test:** The suite `conversions` in `difftest`.

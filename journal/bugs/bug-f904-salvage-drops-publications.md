# F904: `salvage` silently drops publications and the role attribute `REPLICATION`

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** The new cluster had neither, and the report named neither.
- **Cause:** The export is older than the change feed, and was not extended with it.
- **Fix:** `post-data.sql` has both, with `slice` and `copy_data`.
- **Test:** `TestSalvageRoundTrip`.

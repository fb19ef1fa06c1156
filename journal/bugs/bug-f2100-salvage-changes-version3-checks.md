# F2100: a salvage of `74db538` or earlier changes the meaning of a `CHECK`

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** `CHECK (upper(t) <> 'É')` had accepted `é`. Its validation in `post-data.sql` failed.
- **Cause:** An upgrade and a restore add `COLLATE "C"` to such checks ([F938](bug-f938-upgrade-changes-check.md)), but the export copied their text.
- **Fix:** The export adds it under the upgrade's condition: the catalog precedes version 5, one given directory comes from a release without a cluster version, and none shows that `a83b7af` has run. No replay changes.
- **Test:** `TestSalvageKeepsTheMeaningOfChecksOfEachRelease`.

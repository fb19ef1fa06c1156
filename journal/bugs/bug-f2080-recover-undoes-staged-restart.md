# F2080: `recover` undoes a `RESTART` that was part of a migration

- **Status:** Fixed. It was a regression of the third fix of F1230, which no release has.
- **Found by** the tester of that fix.
- **Symptom:** After a recovery that lost none of these commits, the sequence returned to its earlier counter, and could give 2200H.
- **Cause:** The version of a restart is that of its statement. While the migration is staged, the catalog has later versions and still the earlier counter, which looked like a lost reset.
- **Fix:** That version decides only against a catalog without a staged change.
- **Test:** `TestRecoverSkipsALostRestartAfterFurtherDDL`.

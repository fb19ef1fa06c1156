# F1992: the dump of a table whose data subject was dropped does not load

- **Status:** Fixed from cluster version 5 on.
- **Found by** the author of the fix of [F1991](bug-f1991-salvage-schema-lacks-dropped-subject.md).
- **Symptom:** `pg_dump` succeeded, and its `CREATE TABLE` got `has personal columns and no data subject`.
- **Cause:** A table can outlast its subject, but could not be created without one.
- **Fix:** The load of a dump may create it, if the dump's `search_path` names that table with the same personal columns. Its rows are erased by partition value, as before the dump.
- **Test:** `TestOnlyTheLoadOfItsDumpCreatesATableWhoseSubjectWasDropped`.

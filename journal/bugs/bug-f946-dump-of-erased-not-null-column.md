# F946: a dump with an erased `NOT NULL` column cannot be restored

- **Status:** Fixed for a restore from cluster version 5 on.
- **Found by** the tester of admitted limits.
- **Symptom:** The restore got 23502.
- **Cause:** An erasure ignores the constraint, and the restore did not.
- **Fix:** A session with `check_function_bodies` and `row_security` off, as each dump sets them, may store NULL in a personal column. The settings are read only at a violation, through the memo. An empty `search_path` was tried as the second sign, but a dump of Domicile sets `public`.
- **Tests:** `TestDumpRestoresErasedRowsCyclesAndPublications` and `TestOnlyTheLoadOfADumpRestoresErasedRowsAndOptionsFromClusterVersion5`.

# F853: a dump with a disclosed copy of a personal value cannot be restored

- **Status:** Fixed for the dumps of cluster version 5.
- **Found by** the tester of connectors.
- **Symptom:** The dump succeeds, and its restore gets 42501.
- **Cause:** The check for repeated values sees both values in one row, and `COPY` cannot call `disclose`.
- **Rejected:** Skipping the check in a session with the settings of a dump. The manual tells users to give the columns of a dump personal types before the load, which is when the check finds a forgotten copy.
- **Also open:** A subject link that is `NOT VALID` and has orphans fails the restore with 23503, and a `global` table fails a restore into PostgreSQL with 3F000.
- **Fix:** That of [F1436](bug-f1436-dump-of-postgresql-copies-names-abroad.md). The dump records which columns were personal, so an edited table keeps the check, and the catalog needs no record of disclosures.
- **Tests:** `TestLoadOfADumpSharesOnlyWhatWasShared`.

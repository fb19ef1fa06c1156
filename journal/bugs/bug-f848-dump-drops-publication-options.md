# F848: `pg_dump` drops `slice` and `copy_data`

- **Status:** Fixed for a restore from cluster version 5 on.
- **Found by** the tester of connectors.
- **Symptom:** The slots of restored publications omitted the existing rows, and each slice sent every change.
- **Cause:** `pg_dump` writes only the options that PostgreSQL has.
- **Fix:** The dump shows them as the first line of the publication's comment, and `COMMENT` applies that line in a session with the settings of a dump. A refusal was rejected, since the manual's own publication has `copy_data`. A security label would not load into PostgreSQL.
- **What remains:** `--no-comments` loses the options, and so does a restore into a cluster at version 4.
- **Tests:** `TestDumpRestoresErasedRowsCyclesAndPublications` and `TestOnlyTheLoadOfADumpRestoresErasedRowsAndOptionsFromClusterVersion5`.

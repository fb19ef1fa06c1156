# F1130: a repeated import loads its rows again after `pg_dump`

- **Status:** Fixed for the chunks that this release has imported.
- **Found by** the tester of clients and connectors.
- **Symptom:** After a dump and its restore, a repeated import duplicated the committed rows.
- **Cause:** Entries are keyed by the table's OID, so that `TRUNCATE` restarts an import. A restore changes every OID too.
- **Fix:** An entry records the OID of the ledger itself, in the part of `digest` that earlier releases treat as opaque. If an entry of the same name and digest has another one, the import refuses, and prints the `UPDATE` that assigns the progress to the table. It cannot resume alone, since the entry may predate a `TRUNCATE`.
- **What remains:** Entries of earlier releases lack that OID, and are ignored after a restore.
- **Test:** `TestImportIsExactWhenItsFileOrTableChanges`.

# F231: repeating an import after `ADD PRIMARY KEY` stored every row twice

- **Found by** the `connectors` tester.
- **Symptom:** After a key was added on a serial column, the same `domicile import` command imported the whole file again and exited 0.
- **Cause:** The ledger names a table by its OID, which derived from the relation ID. `ADD PRIMARY KEY` copies the rows to a new relation.
- **Fix:** The table keeps its OID, as in PostgreSQL (`catalog.Table.KeylessID`). Only `TRUNCATE` changes it. A key that an earlier release added has changed it already.
- **Test:** `TestImportIsExactWhenItsFileOrTableChanges`.
- **Cost:** One field in the catalog.

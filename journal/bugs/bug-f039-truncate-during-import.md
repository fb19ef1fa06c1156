# F039: `TRUNCATE` during an import lost rows, and its repetition duplicated them

**Found by** the `known` tester.

**Symptom.** The import reported all rows and exited 0 with rows missing. Repeated, it stored the later rows twice.

**Cause.** Chunks were copied by the table's name, but recorded under the OID that it had at the start.

**Fix.** Each chunk's ledger entry can be inserted only while the name still has that OID, which is tested in the chunk's transaction. Otherwise the import fails and says why.

**Test.** `TestImportIsExactWhenItsFileOrTableChanges`.

**Cost.** One catalog lookup for each chunk.

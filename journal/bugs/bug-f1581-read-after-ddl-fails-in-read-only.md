# F1581: a read got 25006 in a transaction that became `READ ONLY` after its DDL

- **Status:** Fixed.
- **Found by** a tester, as a lead.
- **Symptom:** After `CREATE INDEX ON t ...; BEGIN READ ONLY`, a `SELECT` from `t` failed. PostgreSQL answers it.
- **Cause:** The first use of the table builds the index inside the transaction, and that call counted as the client's write.
- **Fix:** The calls of a schema change itself ignore `READ ONLY`. Only the gateway checks that mode, so no replay changes.
- **Test:** `TestReadOnlyTransactionReadsATableThatItHasIndexed`.

# F1685: a transaction's changes before its `TRUNCATE` or `DROP TABLE` are never sent

- **Status:** Fixed for those two statements, from cluster version 5 on. Open for the forms below.
- **Found by** the tester of clients and connectors.
- **Symptom:** An archive with `publish = 'insert'` lacked the rows that a transaction had inserted and then truncated.
- **Cause:** The slot describes all writes of a transaction with DDL by the catalog at its commit.
- **Fix:** Such a transaction writes its ordered changes, each with the identity of its table. The slot resolves an emptied table in the catalog before the transaction.
- **What remains:** If the publication has `truncate`, the changes before the truncation are still omitted, since that message precedes the transaction; the consumer's rows are right. A transaction that writes a table and then removes it from the publication sends none of those changes, and one that renames it sends them under the new name. Each change would need the publications and names of its own statement.
- **Test:** `TestSlotSendsTheChangesThatPrecedeATruncationOrADrop`. The expected failure `F1685` shows what remains.

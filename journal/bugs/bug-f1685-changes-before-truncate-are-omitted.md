# F1685: a slot describes a transaction's changes by the catalog at its commit

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of clients and connectors.
- **Symptom:** An archive with `publish = 'insert'` lacked the rows that a transaction had inserted and then truncated. Changes and truncations were omitted if the transaction then unpublished the table, sent if it published the table only afterwards, and had the names of a later rename.
- **Cause:** A slot has only the catalogs between transactions.
- **Fix:** Such a transaction writes its ordered changes. Each has the identity, the names and the columns of its table, and the operations of those publications that differ at the commit. `TRUNCATE` stores the same in the table's definition, since it writes no row.
- **Cost:** A transaction that writes a table and then adds or drops a column also writes the list. A truncated table's definition has a second list of its columns.
- **Limits:** If the publication has `truncate`, the changes before the last truncation are omitted, since that message precedes the transaction; the consumer's rows are right. The rows that a rewrite or a volatile default sends have the names and publications of the commit.
- **Tests:** `TestSlotSendsTheChangesThatPrecedeATruncationOrADrop` and `TestSlotUsesTheNamesAndPublicationsOfEachStatement`.

# F1466: nodes exit as diverged after a transaction with ordered changes

- **Status:** Fixed. It was a regression of the fix of [F1122](bug-f1122-outbox-row-is-never-sent.md), at cluster version 5 only.
- **Found by** the tester of the fixes to the change feed, and as F1486 by that of the operator's tools.
- **Symptom:** After an outbox transaction, or a migration that wrote and converted a published table, a node or a whole region exited as diverged.
- **Cause:** The list of changes had each table's layout once for each pointer to its definition. A cached plan keeps the pointer of the catalog that compiled it, so the bytes, and the digest, depended on the node's cache.
- **Fix:** The list has each distinct layout once.
- **Test:** `TestOrderedChangesDependOnlyOnTheContentOfTables`.

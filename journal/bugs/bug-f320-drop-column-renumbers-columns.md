# F320: after DROP COLUMN, JDBC's updateRow() wrote another column

- **Found by** the `compatibility` tester. The fix of F125 caused it.
- **Symptom:** On a connection that was older than a `DROP COLUMN`, `updateInt("tip", 70)` and `updateRow()` set `fare`, without an error.
- **Cause:** RowDescription sent the ordinal plus 1, which `DROP COLUMN` shifts under one table OID. pgjdbc caches the name of each OID and number for the life of a connection.
- **Fix:** A table lists the attribute numbers of its dropped columns, and RowDescription and all catalog views skip them. `Column.Field` was no substitute, since row IDs and indexes take fields too.
- **Test:** `compareAttributeNumbers`, in the suite `protocol` of `difftest`.
- **Cost:** The stored definition has one more optional field, which only program version 3 writes. Columns that earlier releases dropped leave no gap, so an upgrade changes no number.

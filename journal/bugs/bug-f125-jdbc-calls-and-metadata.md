# F125: JDBC cannot call a function through CallableStatement, and its metadata is wrong

- **Found by** the `clients` tester.
- **Symptom:** `{? = call f(?)}` got 42883. `getTableName` was empty, and `updateRow` got 42601.
- **Cause:** PostgreSQL ignores a parameter of type `void` in a call, and `sql/prepare.go` passes it on. RowDescription has no table OID or column number.
- **Fix:** A function call drops such a parameter. A result column that is a table's, also through subqueries, has its OID and number. A change of those alone does not invalidate a prepared statement, since `TRUNCATE` changes the OID.
- **Test:** the suite `protocol` in `difftest`.
- **Cost:** None.

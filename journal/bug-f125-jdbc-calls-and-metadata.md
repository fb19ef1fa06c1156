# F125: JDBC cannot call a function through CallableStatement, and its metadata is wrong (open)

- **Found by** the `clients` tester.
- **Symptom:** `{? = call f(?)}` got 42883. `getTableName` was empty, and `updateRow` got 42601.
- **Cause:** PostgreSQL ignores a parameter of type `void` in a call, and `sql/prepare.go` passes it on. RowDescription has no table OID or column number.
- **Fix:** Not attempted.
- **Test:** the expected failure `F125` in `knownissues`.

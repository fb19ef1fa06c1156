# F139: two false errors around savepoints

- **Found by:** the `drivers` tester.
- **Symptom:** `ROLLBACK TO` got 0A000 after a refused mix of global and homed writes. `SET domicile.session_token` got 25001 after only `SAVEPOINT`.
- **Cause:** A refused statement still marked the transaction as global or homed. `SAVEPOINT` opens the snapshot, which counted as a query.
- **Fix:** A statement that stays out of the program leaves neither mark, and the token moves an unread snapshot. Once every global write is rolled back the transaction is homed, and its replay verifies them in a buffer that it discards. The reverse keeps its 0A000, since a global record cannot verify a homed read.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses` and `TestTransactionFormsGetOnlyTheirErrors`.
- **Cost:** None.

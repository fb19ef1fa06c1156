# F139: two false errors around savepoints

- **Found by:** the `drivers` tester.
- **Symptom:** `ROLLBACK TO` got 0A000 after a refused mix of global and homed writes. `SET domicile.session_token` got 25001 after only `SAVEPOINT`.
- **Cause:** A refused statement still marked the transaction as global or homed. `SAVEPOINT` opens the snapshot, which counted as a query.
- **Fix:** A statement that stays out of the program leaves neither mark, and the token moves an unread snapshot. A global write that succeeded and was rolled back still excludes homed rows, because `COMMIT` replays it to verify its result.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`.
- **Cost:** None.

# F175: a stronger read mode was ignored inside a transaction

- **Found by:** the `histories` tester.
- **Symptom:** After a `stale` query and `SET LOCAL domicile.read_mode = 'fresh'`, a read lacked the session's own write.
- **Cause:** The first request fixes the snapshot.
- **Fix:** An unused snapshot is taken again. Otherwise the read gets 25001. The `SET` itself succeeds, so a block can still restore the mode before it ends.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`.
- **Cost:** None.

## Regression: 25001 for the first query after SAVEPOINT

- **Found by:** the `sessions` tester.
- **Cause:** `SAVEPOINT` opened the snapshot, and counted as a use of it.
- **Fix:** An unused snapshot is replaced beneath its savepoints.
- **Test:** `TestValidRequestsGetNoSpuriousError`.

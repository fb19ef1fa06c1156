# F2120: the simulation compares a duplicate's leading read with the empty state

- **Status:** Fixed. It was a defect of the test, not of the server.
- **Found by** the author of the final check, with seed 909988 of `TestMovedNodeThatKeepsRunningDoesNoHarm`.
- **Symptom:** A transaction that was sent whole returned its first row, and then 23505 for its idempotency key. The checker expected no row.
- **Cause:** It took no token after a duplicate, since the check of the key can raise the token above the snapshot. So it compared the results at position zero.
- **Fix:** Such results must hold at some position between the transaction's tokens, and in mode `fresh` include what the region had acknowledged.
- **Test:** That seed fails without the fix. It is not in the suite, because schedules change.

# F157: a failed query string committed its first statement

- **Found by:** the `histories` tester.
- **Symptom:** `SELECT f(); <no such table>` got 42P01 at a lagging gateway, and the write of the newly replaced `f` was committed.
- **Cause:** The statements before a compile error run as a read. When that found a write, it executed just those statements as a transaction.
- **Fix:** Only `executeCalls`, which has the whole transaction, handles `errMayWrite`.
- **Test:** `TestLaggingGatewayUsesAcknowledgedDefinitions`.
- **Cost:** None.

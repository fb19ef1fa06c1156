# F651: a restarted node skipped a committed cross-border transaction

- **Found by** `go test ./internal/test/sim -run 'TestClusterMatchesSerialExecution/^1$'` at `4213ab30`. Only builds with the unfinished bucket map had it, and no release.
- **Symptom:** Node 9 stopped with "digests of homes [1 2] differ". The eight other nodes had installed two writes in era 30. Node 9 had just restarted, so its global log lagged the homes' logs.
- **Cause:** The engine deferred every record of a batch whose era was unknown. A cross-border record has its own position, which lay in era 30, while its batch was sealed in era 31.
  The other home's copy was routed at once. The commit rule then saw the first home's frontier pass the position without an acceptance, and aborted the transaction on that node.
- **Wrong guess:** That the restart lost the record. The restart only made the global log lag.
- **Fix:** The era of the record's own position decides whether it is deferred.
- **Test:** `TestCrossBorderRecordInABatchOfAnUnknownEraCommits`.

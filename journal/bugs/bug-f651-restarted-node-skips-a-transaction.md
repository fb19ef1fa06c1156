# F651: a restarted node skips a committed cross-border transaction

- **Status:** Open. The cause is unknown.
- **Found by** `go test ./internal/test/sim -run 'TestClusterMatchesSerialExecution/^1$'`, with the fix of F650 on top of `3f749366` or `a99a9fa3`. It passed with that fix on an earlier base, but the schedules differ.
- **Symptom:** Node 9 stops with "digests of homes [1 2] differ". The eight other nodes install the two writes at era 30, time 1800000006308490, tie-break 4611686039351262100, from 6.510 s on.
  Node 9 restarts between 6.041 and 6.510 s, and installs neither. The run's `ValidatedCount` is 0.
- **Untested guess:** The record is lost on a restart while its era is unknown, in `deferRecord`, `routeDeferredRecords` or `isPassed`. The fix of F650 changes none of them.

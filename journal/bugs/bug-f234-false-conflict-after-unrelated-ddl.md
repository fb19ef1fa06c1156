# F234: a block that had called a session function got 40001 after unrelated DDL

- **Found by:** the `constraints` tester, as a regression of F211.
- **Symptom:** After `pg_advisory_xact_lock(get_key(1))`, another session's `CREATE TABLE` and a second lock, the first read got 40001.
- **Cause:** The fork that repeats the earlier calls answered session functions from its inherited memo, so the gateway took them for omitted.
- **Fix:** That fork passes every such call to the gateway, which compares it with the original.
- **Test:** `TestSnapshotMovesOnlyIfEarlierResultsHold`, which also covers a changed and an omitted lock.
- **Cost:** One copy of the memo when a snapshot moves across DDL.

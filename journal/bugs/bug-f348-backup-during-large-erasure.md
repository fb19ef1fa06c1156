# A backup fails during the sweep of a large erasure (open)

- **Found by** the `drills` and `runbooks` testers, with no fault.
- **Symptom:** under a light write load, a backup directly after the erasure of 24,000 rows of 10 KB got 55000, "this node can no longer read at the backup's position".
  The manual did not list that failure. A second backup succeeded.
- **Cause:** an export waits until its position is checkpointed, and then reads the changed rows at that position. Meanwhile the sweep replaces more than `shard.Limits.HistoryBytes`, so
  `limitHistory` releases the export's snapshot, and a row that a client has updated since gets `ReadTooOld`. An instrumented build showed that status with the frontier 2 s past the position,
  so the 60 s age limit was not the cause. The failing row was of another home, since all homes share the budget.
- **Changed:** the error names the limit and the remedy, and the manual lists it.
- **Not fixed:** exempting the snapshot would remove a bound on memory. A wait for the sweep before the snapshot must end within the command's 45 s timeout, which the tester's
  failed backups exceeded, so it needs a new command in the backup protocol. It would not cover a large update either. No data is lost.
- **Test:** `backUpDuringLargeErasure` in `internal/test/knownissues`, a race.

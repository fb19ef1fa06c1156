# F530: a recovery trusts a replica that cannot finish its replay

- **Found by** further seeds of the disaster `LostInputs`, with three nodes a zone. Two of 12 seeds fail with two regions. No replica diverged.
- **Symptom:** The plan advises removing the checkpoints of `eu-a-2` and `eu-b-2`, which depend on lost batches, because `eu-c-2` has no conflict. After the logs resume, all three need a snapshot.
  If another region has the rows, the plan orders a rebuild, which the simulation cannot run. If none has, the command times out, and the next one refuses with "No running node has a usable checkpoint".
- **Cause:** `eu-c-2` had itself restarted empty, and had 60 pending transactions when the plan trusted it. `canReplace` in `recovery/executors.go` requires only that it has started each log.
  Probably its inputs were gone: the peers with checkpoints had discarded them, and the others lost their outboxes by that advice. I did not trace why it asked for a snapshot.
- **Why it is open:** No fix was tried. The report does not say whether an executor waits for inputs, and no executor is ready while its logs lack a quorum. A replica that waits for inputs below the end of the logs
  should probably replace no checkpoint, so that the command refuses before anything is changed.
- **Test:** `TestKnownIssueF530` in `internal/test/sim`.

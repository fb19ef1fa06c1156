# F1160: the upgrade from an earlier release undoes a logged `DROP ROLE`

- **Status:** Fixed for a cluster that comes from `74db538` or earlier. A role that `a83b7af` has brought back stays until it is dropped again.
- **Found by** `TestLogsOfEarlierReleasesReplayAlike`, at its first run.
- **Symptom:** A node that replayed `DROP ROLE` of `e670546`, `bd2cc5f` or `74db538` kept the role, and lost the rest of that transaction. It exited with `this replica has diverged` if the others had checkpointed the drop.
- **Cause:** The statement removes the role from the memberships of all roles. That list had the three predefined roles of version 4, which an earlier program cannot resolve (42704).
- **Fix:** It lists the roles that its program sees. As for F909, a data directory that `a83b7af` has used keeps that release's replay.
- **Tests:** That test, `TestUpgradeFromVersion3KeepsRowsChecksAndCalls` and `TestReplayAgreesWithReplicasOfVersion4`.

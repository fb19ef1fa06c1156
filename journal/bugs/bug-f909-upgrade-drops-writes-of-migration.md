# F909: the upgrade from `74db538` drops the row writes of a migration

- **Status:** Fixed for a cluster that comes from `74db538`. Writes that `a83b7af` has dropped stay lost.
- **Found by** the tester of the operator's tools.
- **Symptom:** After the upgrade, the DDL of an acknowledged migration was there and its row writes were gone. Replicas that had checkpointed it differed from the others.
- **Cause:** `EstimatePassCost` counted the three predefined roles of version 4, also for programs of version 3. The sum is stored in the table's JSON, whose hash the record's last call verifies.
- **Fix:** A program counts only the roles that it sees. But replicas may have stored the aborted outcome with `a83b7af`, and the log does not say so. So a data directory
  records in the file `origin` whether `a83b7af` has used it, and such a node replays as `a83b7af` did. No node changes its outcome in the rolling upgrade.
- **Cost:** One small file. For these records alone, a replay depends on the node's history.
- **What remains:** A node that was down for the whole time of `a83b7af` computes the original outcome. That is right if the others had checkpointed the record, the usual case. If they lost it instead, the
  digests stop the node, which then starts on an empty directory. No rule on the log alone serves both cases, since they have the same log. For a whole region, start it with `a83b7af` first.
- **Tests:** `TestUpgradeFromVersion3KeepsRowsChecksAndCalls` has a migration for each remainder of the number of roles. `TestReplayAgreesWithReplicasOfVersion4` has the mixed cluster.
  `TestLogsOfEarlierReleasesReplayAlike` replays the SQL test data from the logs of three releases.

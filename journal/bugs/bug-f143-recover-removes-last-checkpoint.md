# F143: the instruction of `recover` removed the last checkpoint of half the rows

**Found by** the `operations` tester.

**Symptom.** Two zones were lost while the log's node of the third was down. `recover` told the operator to move away the checkpoint of that zone's other node, and then
exited 0. No node had those rows any more.

**Cause.** The instruction assumed another checkpoint of the same buckets.

**Fix.** It is given only if a running replica has one that the recovered logs continue. Otherwise `recover` says to keep the files, and refuses. It also refuses
while all running replicas of some buckets wait for a snapshot.

One node's rows are then seconds ahead of the other's, so the region needs the batches between. With several regions a mirror returns them. With one, the next node of the zone now spools their
public sections while the replica is silent, and `recover` takes them from there. Keeping an older checkpoint instead was rejected: it would lose those commits, and need the personal values that they replaced.

**Tests.** `TestPlanLeavesNoExecutorBeyondALog`, `TestRecoverTakesBackTheBatchesThatANodeOfTheLastZoneMissed`. `TestRecoverLeavesNoNodeBeyondTheLogOfWorld` now stops all of zone c, so that no spool exists.

**Follow-up.** The spool started 800 ms after the executors' failover, and never beside a replica that ran but lagged. An executor that takes a batch from another zone now starts it
(`TestSpoolStartsWhenAnExecutorBypassesTheReplica`). Making the executors wait for it was rejected, since a partial cut would then stop a zone. Making their checkpoints wait would break the purge deadline.

**Attempt.** Commit `424989a` made all logs of the zone keep the absent node's batches within the spool's bounds, instead of `log_retention_s`. After 150 s without the home log's node, `recover` returned every commit.
After 150 s without the other node it exited 0, and the region served nothing: the home log must purge the personal sections that this node needs. Replaying those as lost values was not tried.
So only nodes without a replica of the home log keep the batches (`TestRecoverRevivesAZoneWhoseLogNodeWasDownPastTheRetention`, `TestMirrorKeepsTheBatchesOfItsZoneWithinTheBoundsOfASpool`).

**Remains.** The spool follows within a round trip, is bounded and is not synced. If it ends before the executors, `recover` still refuses.
So it does once the node has been down for `log_retention_s`, if another node of its zone has a replica of the home log, which has then dropped what its checkpoint needs. The `forks` tester found that `recover` exited 0 there after the fix of F168.
That is the expected failure `F143` in `knownissues`. No fix fits a bounded disk: the later writes to the node's rows were only in the lost zones, and the other rows at its position would be a backup.
The plan now compares each checkpoint with the logs' first batches (`TestPlanFindsTheCheckpointsThatALogHasTruncated`), and with their purged personal sections ([F301](bug-f301-recover-ignores-purged-sections.md)).

**Cost.** In a cluster of one region with several nodes in a zone: a heartbeat for each log replica every 200 ms, and while one is down, a second copy of its stream on the network and on disk. The zone's mirrors then grow up to `log_retention_mib`.

**Outcome.**

| Case | Result |
|---|---|
| The log has purged personal values that the node missed | Fixed. `recover` states that loss, and the node replays those batches without them (`TestRecoverReplaysTheBatchesOfASingleRegionWithoutTheirPurgedSections`). The values' other copies were in the lost zones |
| The log has dropped batches that the node missed, or the spool never got them | No file has those writes to the node's buckets, and none has the other buckets from before them. So no consistent state exists, and `recover` refuses. [`domicile salvage`](../salvage.md) exports every row, and lists those that may be outdated (`TestSalvageStatesWhatAnOutdatedCheckpointLacks`) |

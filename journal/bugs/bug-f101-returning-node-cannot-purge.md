# F101: a node that returned while two replicas were down kept erased values

- **Found by** the `known` tester.
- **Symptom:** The log had a quorum and reads succeeded, but the returned node kept the values and refused clients.
- **Cause:** The missing nodes had the mirrors, so the node got no read index of all homes and never caught up. It would also have waited for the deletion of files that must stay. And one transaction in doubt stopped every scrub.
- **Fix:** After 5 s without the mirrors, a node catches up with its own home. A complete scrub lets it serve. If a read fails, the scrub asks any replica which candidates its checkpoint holds.
- **Tests:** `TestNodeThatReturnsWhileTwoReplicasAreDownPurgesAndServes`, `TestTransactionInDoubtDoesNotStopTheScrub`, `TestReturningNodeServesOnceItHasScrubbedItsLogs` and `TestCheckpointOfAnyReplicaProvesAValueDead`.
- **Cost:** In that state a node may serve while it still replays other homes, and may scan its checkpoint for each log replica every 30 s.

**Regression.** With round trips of 200 ms, a starting node took minutes to catch up, and `TestErasureDuringASnapshotTransferReachesTheReceiver` failed in CI. Each request for a read index
timed out just before its reply, and the next one asked for other homes. A repeated request for all homes now accepts the earlier round.

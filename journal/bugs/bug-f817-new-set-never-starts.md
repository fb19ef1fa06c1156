# F817: a restart just after `member add` left the new replica set stuck

- **Status:** Fixed.
- **Found by** the tester of growth, who killed a region as it entered phase Copying.
- **Symptom:** The set's three virtual nodes waited forever for a snapshot from each other. Backups failed, and no erasure got `purged_at`.
- **Cause:** The move started while the set had its bootstrap only in memory, and a set that a move names got no second one.
- **Fix:** A bootstrapped node counts as caught up only after its first checkpoint. A request for a bootstrap from the destination of a move in phase Copying cancels that move. The set then gets its bootstrap, and the move starts again.
  That also frees a region that an earlier release has left in this state.
- **Rejected:** Serving a bootstrap in phase Copying. The donor may not know yet that the move has switched, and its batches may then hold cross-border records of the new era for that set, which it would never see.
- **Cost:** A new set's node that loses its disk in phase Copying makes all three repeat their copies. It used to take a snapshot.
- **Tests:** `TestBootstrappedNodeCatchesUpOnlyAfterItsFirstCheckpoint`, `TestReplicaSetWithoutACheckpointCancelsTheMoveToItAndThenStarts`, `TestEveryPhaseOfAMoveSurvivesAFault`.

# F1240: a disk loss in phase Copying stops `purged_at` in a cut-off region

- **Status:** Fixed.
- **Found by** the tester of the fixes to growth.
- **Symptom:** A node of the new replica set waited for the heal, and the purge for that node. That was a regression of the fix of F817.
- **Cause:** Its request for a bootstrap only proposed the cancellation of the move, which needs the global log.
- **Fix:** It also asks its own replicas. Those refuse if they have a checkpoint and the move names their set, so it copies a snapshot from them.
- **Test:** `TestNodeWithoutACheckpointAsksItsReplicasDuringAMove`.

# F1703: after `recover` from a zone that has missed a move of buckets, the region never serves again

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of the operator's tools.
- **Symptom:** Zone c was cut off while a move ended, and the other two then lost their disks. The logs resumed, and every node waited for a snapshot.
- **Cause:** A node that reaches phase Deleting before it has finished the switch takes a replica's snapshot. The survivors replayed both steps at once, and no replica was left, although their zone had all rows and batches.
- **Fix:** A node applies the step to phase Deleting only once some node of each replica set reports a checkpoint past the switch, or the old rows are deleted already. The first version was wrong ([F1840](bug-f1840-source-deletes-rows-before-survivor-copies.md)).
- **Rejected:** A refusal in the plan. The region would have needed a backup or a salvage.
- **Cost:** One more integer in the status that the nodes of a region exchange. While all three nodes of a set are down at the end of a switch, the others can stop following the global log.
- **Test:** `TestZoneFinishesAMissedSwitchOnlyIfNoReplicaHasIt`. `TestRecoverDuringAMoveOfBuckets` recovers a region in each phase.

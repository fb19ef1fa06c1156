# F1703: after `recover` from a zone that has missed a move of buckets, the region never serves again

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of the operator's tools.
- **Symptom:** Zone c was cut off while a move ended, and the other two then lost their disks. The logs resumed, and every node waited for a snapshot.
- **Cause:** A node that reaches phase Deleting before it has finished the switch takes a replica's snapshot. The survivors replayed both steps at once, and no replica was left, although their zone had all rows and batches.
- **Fix:** While no replica reports a checkpoint past the switch, a node does not apply the step to phase Deleting until all nodes of its zone have one. It stops waiting if one of them is silent for a minute, or has moved on.
- **Rejected:** A refusal in the plan. The region would have needed a backup or a salvage.
- **Cost:** One more integer in the status that the nodes of a region exchange. A node whose two replicas are down can stop following the global log for a minute.
- **Test:** `TestZoneFinishesAMissedSwitchOnlyIfNoReplicaHasIt`. `TestRecoverDuringAMoveOfBuckets` recovers a region in each phase.

# F1840: after `recover`, an old owner deletes moved rows before their last new owner has copied them

- **Status:** Fixed. It was a regression of the fix of [F1703](bug-f1703-recover-after-missed-move-stops-region.md), which no release has.
- **Found by** the tester of the fixes to recovery.
- **Symptom:** If the copy takes longer than a snapshot of the old owner, the region loses its only copy of the moved rows.
- **Cause:** A node stopped waiting once one of its own replicas had made the switch. An old owner makes that without the new one, and its empty replicas take its snapshot.
- **Fix:** It waits for one node of every replica set, and no timeout ends that wait.
- **Test:** `TestZoneFinishesAMissedSwitchOnlyIfNoReplicaHasIt`.

# F1841: after `recover` from a zone that was down during a move, the region never serves again

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of the fixes to recovery.
- **Symptom:** The fix of [F1703](bug-f1703-recover-after-missed-move-stops-region.md) worked for a zone that was cut off. One that had restarted stayed in phase Switched.
- **Cause:** A source served no page until it had caught up, and could not catch up while it waited for the copy.
- **Fix:** It also serves pages during that wait, once the logs have verified its checkpoint.
- **Test:** `TestZoneFinishesAMissedSwitchOnlyIfNoReplicaHasIt`.

# F2281: one stopped node pauses its region's mirrors on a nearly full disk

- **Status:** Fixed. It was a regression of the [retention by the disk](../long-cuts-at-peak.md), and never released.
- **Found by** a tester who read the rule for the pause.
- **Symptom:** A node had been down for a minute, and the logs had reached their half of the disk. The mirrors paused although the other executors were current, so the region could not commit with other homes.
- **Cause:** The pause counted the batches that are kept only to spare one node a snapshot. A mirror in that node's zone kept them up to the bounds of a spool, whatever the disk, and a paused log never reaches those.
- **Fix:** Only batches that no snapshot replaces pause a mirror, and the retention for a zone ends at the disk's bound too.
- **Tests:** `TestOneStoppedExecutorPausesNoMirrorOnAFullDisk` and `TestMirrorKeepsTheBatchesOfItsZoneWithinTheBoundsOfASpool`.

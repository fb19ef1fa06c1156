# F261: the destruction of a key trusted slots that nobody had read

- **Found by** the `absences` tester, in the fix of F102.
- **Symptom:** eu-a had corrupt slots, eu-c lost its key, and eu-b then lost its disk. The values were gone, although eu-c returned.
- **Cause:** A sibling verified that no value was missing, but corruption shows only in a read.
- **Fix:** Each sibling reads all its rows during the absence. The `holders` tester showed that those of the own home are too few, since a snapshot needs all,
  and that a scan could stop the last running zone. So it now covers every home, and needs all holders (`TestLastZoneDoesNotSearchForCorruption`).
- **Test:** `TestKeyOutlastsUnreadCorruptionInBothOtherZones`.
- **Cost:** One scan on two nodes for each absence of over 60 s. Its time on large data is not measured, and delays `purged_at` once it exceeds 2 minutes.
  If both running zones have corrupt cold rows, the scan stops the region until the third returns.
- **Open:** The scan reads through the caches, so it misses damage on disk under a cached block.

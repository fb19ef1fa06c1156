# F261: the destruction of a key trusted slots that nobody had read

- **Found by** the `absences` tester, in the fix of F102.
- **Symptom:** eu-a had corrupt slots, eu-c lost its key, and eu-b then lost its disk. The values were gone, although eu-c returned.
- **Cause:** A sibling verified that no value was missing, but corruption shows only in a read.
- **Fix:** Each sibling reads all its rows during the absence. The `holders` tester showed that those of the own home are too few, since a snapshot needs all,
  and that a scan could stop the last running zone. So it now covers every home, and needs all holders (`TestLastZoneDoesNotSearchForCorruption`).
- **Second fix:** The scan read through Pebble's cache and the kernel's, and damage in both running zones stopped both. It now evicts each file's pages, checks every table
  with a reader of its own, and marks nothing as corrupt. A sibling starts its repair only after the other has reported a clean scan.
  Repairing one after the other was rejected: the source of a repair reads the same rows, and stops too if they are damaged.
- **Tests:** `TestKeyOutlastsUnreadCorruptionInBothOtherZones`, `TestZoneRepairsItsDamageBeforeAKeyIsDestroyed`, `TestVerificationFindsDamageUnderCachedBlocks` and
  `TestDamagedSiblingStopsForARepairOnlyIfTheOtherIsIntact`. None damages a device under the kernel's cache.
- **Cost:** One scan on two nodes for each absence of over 60 s. It reads the files twice, the first time from the disk. Its time on large data is not measured, and delays `purged_at` once it exceeds 2 minutes.
  If both zones are damaged, the key is kept. Pebble's manifest is not read: its loss takes no personal value, since a rebuild salvages those.

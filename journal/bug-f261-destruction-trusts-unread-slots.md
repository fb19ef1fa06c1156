# F261: the destruction of a key trusted slots that nobody had read

- **Found by** the `absences` tester, in the fix of F102.
- **Symptom:** eu-a had corrupt slots, eu-c lost its key, and eu-b then lost its disk. The values were gone, although eu-c returned.
- **Cause:** A sibling verified that no value was missing, but corruption shows only in a read.
- **Fix:** Each sibling reads all its rows of the home during the absence.
- **Test:** `TestKeyOutlastsUnreadCorruptionInBothOtherZones`.
- **Cost:** One scan on two nodes for each absence of over 60 s. Its time on large data is not measured, and delays `purged_at` once it exceeds 2 minutes.

# F1314: a clean stop writes an erased value to the disk again

- **Status:** Fixed. It came from the fix of F750, whose file exists only from cluster version 5.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** With the backup volume absent, a value that had left every file of a node was back in `changes/values` after each clean stop, 90 s after its erasure with a deadline of 40 s.
- **Cause:** A stop saved every value in memory above the node's last purge report, and the reports stall while the volume is absent. A start gave the loaded values a new age.
- **Fix:** Only checkpoints save values, and only those of changes whose position is within a quarter of the deadline. So a value does not return once it has left for its age, and no restart renews that age.
  The quarter leaves time for the next checkpoint (a tenth) and for the destruction of a stopped node's key (three fifths). A start still loads the whole file, so a long stop of all zones loses nothing that was saved.
- **Cost:** A clean stop of all zones with the volume absent keeps the replaced values of the last 75 s by default, instead of 4 minutes. After a kill, or while a transaction in doubt stalls the archive, it is 75 s instead of 30 s.
  While the archive is stalled, `purged_at` waits those 45 s longer, and a checkpoint writes that many more values.
- **Rejected:** Dating the values of the stop's file by their positions would still write an erased value back, and a key that is destroyed 3 minutes after a stop at 4 minutes is too late.
  Omitting only erased values needs the erasures of other nodes' buckets, and deleted values have the same deadline.
- **Tests:** `TestStopDoesNotSaveValuesThatACheckpointHasOmitted`, `TestRestartDoesNotRenewTheAgeOfSavedValues`. They and `TestVersion4SavesNoValues` replace `TestOnlyAStopSavesOldValues` (removed), which required the bug.

# F750: a restart of the region, or an absent volume, loses values of the archive

- **Status:** Fixed. The saved values need cluster version 5.
- **Found by** the tester of the admitted limits.
- **Symptom:** A name was written and deleted before the archive had it, and the region was stopped, or the volume was absent for most of the purge deadline. `backup list` offered that time, and its restore gave XX001.
- **Cause:** The change log kept personal values only in memory, for two fifths of the deadline. A restart does not replay the changes below its checkpoint.
- **Fix:** They stay for four fifths of the deadline. Each checkpoint saves the unarchived ones of the last quarter of the deadline in one encrypted file, which is deleted once the archive has them. The node reports no purge above that file's oldest change,
  and saves no change below a purge that it has reported. A clean stop saved older ones too, which caused [F1314](bug-f1314-clean-stop-writes-erased-value-again.md). Each increment counts the changes that have lost values all the same. `backup list` shows them, and a restore warns before its first write.
- **Limits:** A value is still lost after four fifths of the deadline, beyond 128 MiB on a node, or if every zone restarts while its change is unarchived and over a quarter of the deadline old.
  That holds for a clean stop as for a kill, and whether an absent volume or a transaction in doubt stalls the archive.
- **Cost:** A checkpoint writes and syncs one more file. `purged_at` waits for the next increment, or for a quarter of the deadline and a checkpoint while the archive is stalled.
- **Rejected:** A last increment at each stop needs the volume and the other nodes, and does not cover a kill. Keeping all values on disk until they are archived would delay every `purged_at` by 4 minutes while a transaction is in doubt.
- **Tests:** `TestContinuousBackupHasReplacedValuesAfterAllZonesRestart`, `TestContinuousBackupReadsPurgedOwnersFromItself`, and those of `changelog/value_file_test.go`.

# F815: a backup that overlapped the start of a growth lacked the moved rows

- **Status:** Fixed.
- **Found by** the tester of growth, who paused a node of another region at the start of a backup.
- **Symptom:** The backup was listed as complete, and its restore had 44% of the rows.
- **Cause:** The command checked the parts against the zone size at the start of each export. The seal is the highest of all answers, so a late one put it above a switch to a replica set that nobody exported.
- **Fix:** An export fails if an owner at the seal is outside the parts that it announced. That also holds under the command of an earlier release. Each part reports the buckets that it wrote, and the manifest is written only if they
  cover every bucket once. From cluster version 5 on the manifest stores them, and every reader of it checks them.
- **Cost:** Such a backup fails, and must be repeated. A manifest grows by up to 1.4 kB for each part. Earlier backups have no proof, so a restore cannot detect this loss in them.
- **Tests:** `TestBackupFailsIfBucketsSwitchToANodeThatItDoesNotExport`, `TestManifestProvesThatThePartsCoverAllBuckets`.

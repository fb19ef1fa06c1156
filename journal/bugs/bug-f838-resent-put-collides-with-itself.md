# F838: one retried PUT fails a backup, and leaves a name that no command deletes

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** `backup` failed with "already exists", and `backup delete --force` refused the name.
- **Cause:** A conditional PUT that is resent gets 412 from its own first attempt. A directory without a header had no owner.
- **Fix:** Each `CreateFile` has a random ID in the object's metadata, and reads the object after a 412. If there is none, it writes again. `backup delete --force` removes a directory that has no file of a backup.
- **Cost:** One HEAD for each collision.
- **Test:** `TestBucketBehindAFaultyProxy`, `TestBackupsInABucket/empty-directory`, `TestDamagedIncrementsLeaveOnlyTheEarlierTimes`.

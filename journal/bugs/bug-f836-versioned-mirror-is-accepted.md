# F836: a mirror bucket with versioning was accepted

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** The mirror got versioning after the first backup. A second backup succeeded, and after an erasure had `purged_at`, the bucket still had a version with the subject's secret.
- **Cause:** Only the creation of a directory checked the bucket, and the mirror gets one only with a new repository.
- **Fix:** Every backup checks the mirror before it creates anything.
- **Cost:** One request for each backup and region.
- **Limit:** Versioning that is enabled on either bucket is detected only at the next backup, not by a purge or a running continuous backup. The manual forbids it.
- **Test:** `TestBackupIsRefusedOnceTheMirrorBucketHasVersioning`.

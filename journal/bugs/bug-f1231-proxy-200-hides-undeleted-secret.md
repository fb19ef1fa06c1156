# F1231: a proxy's empty 200 counts as a deletion

- **Status:** Fixed.
- **Found by** the tester of the fixes to backups.
- **Symptom:** An erasure got `purged_at` while the bucket had its secret.
- **Cause:** The SDK accepts any success for `DeleteObject`. It also takes any page for a `GetBucketVersioning` without a status.
- **Fix:** `isForeignSuccess` requires 204 for a deletion, and the root element `VersioningConfiguration` for the versioning.
- **Limits:** A proxy that answers 204 without forwarding looks like the server. A server that answers a deletion with 200 is unusable.
- **Test:** `TestBucketBehindAFaultyProxy`.

# F981: one 404 on a listing makes a restore omit all changes

- **Status:** Fixed.
- **Found by** the review of the code, with a proxy in front of SeaweedFS.
- **Symptom:** The restore exited 0 with none of 40 archived rows.
- **Cause:** `listObjects` mapped the 404 to `fs.ErrNotExist`, which `FindLastNumber` and the repository take for an empty directory.
- **Fix:** As in [F980](bug-f980-proxy-404-deletes-archive.md), no error of a listing or a write means absence. `checkExists` reads on after an empty page that is truncated.
- **Test:** `TestBucketBehindAFaultyProxy`, `TestBackupsInABucket/proxy-404`.

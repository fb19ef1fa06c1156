# F835: a late write of a deleted backup breaks the next one of that name

- **Status:** Fixed for the backups that are taken at cluster version 5.
- **Found by** the tester of backups.
- **Symptom:** An increment that was delayed across `backup delete` and `backup` landed in the new chain, which then had no restorable time. A slow node's deletion could remove the new files.
- **Cause:** Package `archive` relied on an open directory keeping its identity. A prefix in a bucket has none.
- **Fix:** From cluster version 5, all files of a backup in a bucket are below `NAME/id-ID`, the header too (`archive/layout.go`). Readers accept both layouts. What a late write leaves is not listed, and goes with the next deletion of that name.
- **Cost:** Another layout in buckets, and one or two more requests to open a backup.
- **Alternative:** A header at `NAME/header` would need a conditional DELETE, which not every server has. `PublishFile` still takes two requests, but only `CancelRewrites` races with it, and that runs only after a file system's `ENOSPC` or `EDQUOT`.
- **Test:** `TestBackupsInABucket`, which also checks the keys of version 4.

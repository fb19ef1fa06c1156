# F208: a failed fsync of a compaction did not stop the node

- **Found by** the `sources` tester.
- **Symptom:** The node logged the error and kept serving. Nothing was lost.
- **Cause:** Only corruption among Pebble's background errors was kept.
- **Fix:** EIO is kept too, and fails the next checkpoint.
- **Test:** `lsm.TestBackgroundIOErrorFailsTheNextCommit`.

# A restore hid a deletion that overlapped a backup

- **Found by** the `tombstones` tester.
- **Symptom:** in a successor, an erasure of a reused key destroyed the former holder in an inherited backup.
- **Cause:** a restore raises a backup's start to its position, which was above the tombstone's bound.
- **Fix:** a tombstone also has a hash of the newest backup's ID, and its bound follows that backup.
- **Test:** `TestDeletionFollowsAnInheritedBackupThatItOverlapped` (removed).
- **Cost:** one more field for each tombstone.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestDeletionAppliesToALaterBackupOfTheEarlierCluster` and `TestRandomHistoriesNeitherLoseNorLeakAValue`. That was judged by subject, without bringing the bug back.

# F733: the deletion of moved rows can outlast the purge deadline on a large node

- **Status:** Fixed from cluster version 5, except after a restart or a cancellation.
- **Found by** extrapolation from a node with 1.1 million rows, whose deletion phase took 9 s.
- **Symptom:** An erasure's `purged_at` waited, and `pending_nodes` named the old owner.
- **Cause:** The old owner executes no write after the switch, so it held each value that died later until it had deleted the moved rows. Keys are not ordered by bucket, so that takes a scan of all its rows, however few buckets have moved.
  The scan covers about 50 million rows by a deadline of 10 minutes.
- **Fix:** From the switch on, each new owner lists the rows that lose a personal value. While the old owner of its zone scans, it fetches that list, deletes those rows first, and raises its purge point to that of the list.
  After an early deletion that has left no value, the purge does not wait for the second scan either.
- **Rejected:** Scanning the relations with personal columns first. Most rows of the reference workload are in those.
- **Remains:** The list is only in memory. The purge waits for the scan if either node has restarted since the switch, if 131,072 rows are waiting in one list, if a transaction in doubt may copy a moved value, or if the move was canceled.
- **Cost:** Two message kinds, with four requests a second between each old and new owner during the scan. A new owner compares the references of each row that it writes until the move ends, and keeps up to about 12 MiB for each old owner.
- **Tests:** `TestOldOwnerPurgesAnErasureAheadOfItsScan`, `TestLostListOfDeadRowsIsSentAgain`, `TestPurgeDoesNotWaitForTheScanAfterAnEarlyDeletion`, `TestPurgeWaitsForTheScanAfterASwitchAtVersion4`. They count scanned rows. No large node was measured.
  The expected failure `F733` restarts the new owner.

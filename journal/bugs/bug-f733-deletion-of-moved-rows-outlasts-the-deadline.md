# F733: the deletion of moved rows can outlast the purge deadline on a large node

- **Status:** Open. It is extrapolated from a node with 1.1 million rows, whose deletion phase took 9 s.
- **Cause:** The old owner executes no write after the switch, so it holds each value that dies later until it has deleted the moved rows. Keys are not ordered by bucket, so that takes a scan of all its rows, however few buckets have moved.
  The scan starts with the region's own home, up to a minute after the switch, and covers about 50 million rows by a deadline of 10 minutes.
- **Effect:** The erasure's `purged_at` waits, and `pending_nodes` names the old owner.
- **Possible fixes:** Scan only the relations with personal columns first, and without the budget of pages. That raises the limit. To remove it, the new owner would have to send the keys that it writes until the deletion has ended.

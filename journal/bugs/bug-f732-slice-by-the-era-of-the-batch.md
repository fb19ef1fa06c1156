# F732: the old owner of a bucket did not get a record from below the switch

- **Found by** `TestBucketMovesSurviveRegionCuts`, in one of about 120 seeds, before the bucket map was in the product.
- **Symptom:** All three zones of a region lacked one write to home `world`, and the region stopped as diverged.
- **Cause:** The same as that of [F651](bug-f651-restarted-node-skips-a-transaction.md), at the other end. A log replica sliced a batch by the owners of the batch's era. A cross-border record lay in era 64, its batch in a later one, and the buckets had switched in era 65.
  The old owner saw the frontier pass without the record, and aborted it. The design had considered only records that lie ahead of their batch.
- **Fix:** A cross-border record and a verdict from below a switch go to the owners of their own era.
- **Test:** `TestSliceOfTheOldOwnerHasTheRecordsBelowASwitch`.

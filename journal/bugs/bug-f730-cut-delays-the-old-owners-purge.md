# F730: a cut after a switch of buckets delayed the old owner's purge

- **Found** by reading the code, before the bucket map was in the product.
- **Cause:** The old owner executes no erasure after the switch, and deleted its rows only in phase Deleting. That step needs the global log and the handoff of every home.
- **Fix:** After a minute in phase Switched, the old owner deletes the rows of its region's own home, once two nodes of each new owner have reported a checkpoint with them. [F731](bug-f731-rows-in-doubt-at-a-switch.md) remains.
- **Test:** `TestGrowthPurgesTheOldOwnerDespiteACut`.

# F1704: `recover` refuses a possible rebuild of a grown region, and starts an impossible one

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** Two regions that had grown alike could not be rebuilt from each other. A region that had grown and shrunk again deleted its intact checkpoints for a copy that could never be installed.
- **Cause:** The plan compared the source's bucket map with the one that the damaged node reported. Without a checkpoint, that is the initial map.
- **Fix:** Each node reports the maps and moves of all regions, and the plan compares the two that the source knows. A source is unusable while either region moves buckets.
- **Test:** `TestRebuildComparesTheBucketMapsThatItsSourceKnows`. It supplies the reports itself, and passes if the nodes report no maps or moves.

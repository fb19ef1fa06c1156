# F1960: a node on an empty disk waits for an erasure that no node will repeat

- **Status:** Fixed. It came with the fix of F1823, so no release had it.
- **Found by** the tester of the operator's tools.
- **Symptom:** A recovery lost an erasure while the backup volume was absent, and the operator deleted the backup with `--force`. The volume returned. A node that then started on an empty disk gave 55R01 for every personal value, for up to 47 hours.
- **Cause:** That node waited until the ledger had no erasure that the rows lack. The nodes of the recovery had given the directory up, and nothing recorded that.
- **Fix:** They store the time of the recovery in the global log, and no earlier erasure counts as lost. So a later recovery does not repeat one on newer values either.
- **Cost:** One global write by each node, in that case only.
- **Test:** `TestLateNodeAwaitsNoErasureOfAnAbandonedDirectory`.

# F471: a recovery loses an acknowledged erasure

- **Status:** Fixed for a cluster with backups, from cluster version 5. Open without any.
- **Found by** the independent test of holders.
- **Symptom:** Two zones lose their disks, and the third had not received an erasure. After `recover --accept-data-loss`, the values are readable again.
- **Cause:** An erasure is a commit, and is acknowledged once two zones have synced it. The ledger had it, but the nodes only listed it as pending.
- **First fix, undone:** The nodes repeated it, and so destroyed the values that clients had written since the recovery (F474).
- **Fix:** From the notice of the recovery, a node's gateway withholds personal values: clients can neither read nor write one until the node has repeated the lost erasures, or found none. That state is in the file of the pending checks, so it survives a restart.
  Every node sends each repetition. Its row has a key that follows from the ledger's entry, and it does nothing if that row or the original one exists. So a slow node erases nothing that clients have written through a faster one.
- **Cost:** After each recovery, statements with personal values wait about a second. They get 55R01 while the directory of a registered backup is unreachable.
- **What remains:** Without backups, no surviving byte records the erasure, so no fix exists. A node that has no registered backup does not wait for an absent directory, and then only asks.
  If another partition of the log has kept a value that followed the lost erasure, the repetition erases that too.
- **Tests:** `TestRecoveredClusterRepeatsTheErasuresThatItHasLost`, `TestRecoveredClusterWithholdsValuesUntilItHasReadTheLedger` and `TestRepetitionOfALostErasureSparesTheValuesThatFollowIt`. The expected failure `F471` has no backup.

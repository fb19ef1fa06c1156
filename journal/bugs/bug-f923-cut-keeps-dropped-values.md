# F923: a cut just after `DROP TABLE` kept that table's values until the heal

- **Status:** Fixed, except for the values that a transaction in doubt may copy ([F1241](bug-f1241-reader-in-doubt-keeps-truncated-values.md)).
- **Found by** the tester of histories.
- **Symptom:** A write to an unrelated table was in doubt from the era before the drop. All nodes kept the dropped values, even erased ones, and no erasure got `purged_at`.
- **Cause:** The oldest pending transaction of a home held back the deletion of every relation that was dropped after its era.
- **Fix:** A pending transaction retains only the keys and spans that it declares. Snapshots, and the stale reads of a cut, keep a dropped relation with personal values for at most two fifths of the purge deadline, or 60 s.
- **Limit:** The declared rows stay until the heal, since every replica must still execute the transaction on them. They lose their personal values, unless it writes a table with personal columns in their partition.
- **Cost:** With a purge deadline below 150 s, an old snapshot that reads the shared columns of such a table can get 72000 before it is 60 s old.
- **Tests:** `TestTransactionInDoubtRetainsOnlyTheDroppedRowsThatItDeclares`, `TestOpenSnapshotKeepsOnlySharedDroppedRowsPastTheTimeout`. The expected failure `F923` shows what remains.

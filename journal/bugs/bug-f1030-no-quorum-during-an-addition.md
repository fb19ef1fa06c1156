# F1030: the status reports "no quorum" while a node is added

- **Status:** Fixed.
- **Found by** the tester of the console.
- **Symptom:** No request failed. The report lasted 2 s with syncs of 50 ms, and 20 s with 300 ms. A grown region also gives it when the added node and another zone are down.
- **Cause:** `lacksQuorum`, and `servingCount` and `summarizeRegion` of the console, count virtual nodes that own no bucket.
- **Fix:** The collecting node marks each added virtual node that owns no bucket as `is_unused`. The quorum, the links and the count of serving nodes ignore it. It is still listed as a problem, since stopping another node is not yet safe.
- **Test:** `TestUnusedReplicaSetIsNoLossOfQuorum`, `TestProcessServesWhileItStartsAnUnusedVirtualNode`, `TestGrowthGivesNoFalseAlarmAndKeepsOpenSnapshots`.

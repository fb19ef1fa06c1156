# F1030: the status reports "no quorum" while a node is added

- **Status:** Open.
- **Found by** the tester of the console.
- **Symptom:** No request failed. The report lasted 2 s with syncs of 50 ms, and 20 s with 300 ms. A grown region also gives it when the added node and another zone are down.
- **Cause:** `lacksQuorum`, and `servingCount` and `summarizeRegion` of the console, count virtual nodes that own no bucket.
- **Possible fix:** Count only the replica sets that own a bucket or vote in a log.
- **Test:** The expected failure `F1030`.

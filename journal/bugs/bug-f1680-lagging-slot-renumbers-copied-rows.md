# F1680: a lagging slot sends the `world` rows of a finished table synchronization again

- **Status:** Fixed. It came with F935 and F937.
- **Found by** the tester of clients and connectors.
- **Symptom:** A subscription lagged, copied a table, and dropped the slot of that copy. After one node was killed, it stopped for good with 23505.
- **Cause:** A silent node looks like a stall of `world`, so the main slot deferred old changes, which renumbers them. Only an existing slot of a synchronization prevented that.
- **Fix:** The drop of such a slot first stores its position, and no deferral starts below it.
- **Cost:** One more write for each synchronized table. If `world` stalls below that position, the slots of the first region wait for it.
- **Test:** `TestLaggingSlotKeepsTheLSNsOfAFinishedSynchronization`.

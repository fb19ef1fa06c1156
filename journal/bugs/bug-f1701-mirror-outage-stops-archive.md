# F1701: an outage of the repository's mirror stops the archive

- **Status:** Fixed, unless the writer must start again or list a table during the outage.
- **Found by** the tester of backups.
- **Symptom:** While the mirror held its writes or answered 503, a continuous backup on a healthy volume got no changes, and then lost overwritten values.
- **Cause:** The writer refreshed the ledger before each increment. That waits for a stalled append, and asks both copies whether the next batch exists.
- **Fix:** It reads only the first copy, which every batch enters first, and takes no lock. It refreshes only if that copy is damaged or shows a new epoch or a removed backup. It appends nothing for a table that the ledger already lists.
- **What remains:** A new writer reads its key trees from both copies, and a new or renamed table with values needs an append to both.
- **Test:** `TestPreviewNeedsTheSecondCopyOnlyForANewEpoch`. It calls the repository directly, and passes if the writer still refreshes the ledger.

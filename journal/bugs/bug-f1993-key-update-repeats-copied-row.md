# F1993: an initial copy of only insertions sends a row under two keys

- **Status:** Fixed within one slot from cluster version 6 on. Open for a row that moves between slices.
- **Found by** the author of the fixes of the change feed, from a tester's lead.
- **Symptom:** With `publish = 'insert'` and `copy_data`, an update of 400 keys during the copy left the consumer with 168 rows too many. With `update` or `delete` too, its rows are equal.
- **Cause:** The copy has no snapshot, and reads each range of keys at a current position. It meets a row again that has moved from a copied key to a later one, and the publication excludes the deletion of the first.
- **Attempt (commit `d5509883`):** The decoder pairs the deletion and the insertion of each key update. If the consumer has the old key, it omits the insertion, and keeps an uncopied new key in a set that the later steps skip. On one connection, the consumer then has the right number of rows.
- **Why it fails:** The set is in memory. If the consumer confirms the update and reconnects during the copy, the stream resumes after the update, and again sends 168 rows too many. A fix must store the set, which has no bound, while the slot's state is one row that is rewritten every second. Or it must retain the change log for the whole copy, which has no time limit, and read it again at each reconnection.
- **Fix:** The set is part of the slot's restart point, so a reconnection resumes with the set of that position. It changes only at a commit, and loses the keys that the copy has passed.
  It is bounded by 512 KiB, about 30,000 integer keys. A transaction that exceeds that ends the stream with 54000 before its commit is sent. The two halves of a key update are paired by their indexes in the transaction.
- **What remains:** If the update moves the row to another slice, each slot sees only one half, and neither knows how far the other has copied.
- **Rejected:** Sending the deletion of the old key breaks the promise of `publish`.
- **Workaround:** Copy from the slot's exported snapshot, or with a subscription's `copy_data`.
- **Tests:** `TestInitialCopyOfInsertionsSendsAMovedRowOnce`, and the expected failure `F1993` for slices.

# An erasure destroyed an ownerless row whose key was reused

- **Found by** the `tombstones` tester.
- **Symptom:** a card without an owner was backed up and deleted. A rider's card got its key, and that rider's erasure destroyed the first card's token.
- **Cause:** an owned row matches a backed-up one without an owner, and its tombstones were not read.
- **Fix:** such an erasure gets 55000 and takes `'current'` or `'both'`.
- **Test:** `TestReusedKeyOfAnOwnerlessRowIsAmbiguous` (removed).
- **Cost:** while a backup may have rows without an owner, four more reads for each owned row of an erasure. `'both'` skips them.

## The new row leaves its owner

- **Found by** the `reruns` tester. The subject key was added after the backup, or up to ten minutes before it. The rider's card was deleted or reassigned, and the erasure did not ask.
- **Cause:** any record of a former owner suppressed the question, even one that followed the ownerless row's deletion.
- **Fix:** the record keeps the time of its first write, and earlier deletions count. Test: `TestReusedKeyOfAnOwnerlessRowStaysAmbiguousAfterItLeavesItsOwner` (removed). Cost: one more read for each such record, and an erasure scans that key's tombstones again.

## Truncations, drops and older transactions

- **Cause:** only tombstones counted, a retained index suppressed the question, and the times that ordered the records were starts.
- **Fix:** truncations count, also for a dropped table or key. A retained index suppresses only the releases after it. The mark of [F282](bug-f282-key-reused-in-one-transaction.md) has the order of the commits.
- **Tests:** `ownerless_key_test.go`. The model of owners now admits 55000 after a `TRUNCATE`, and rejects the removal of a value by a rider who never had its row.
- **Cost:** after a `TRUNCATE` and a reload, every owner's erasure asks while a backup may have a row without an owner.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestErasureReachesExactlyItsSubjectInABackup` and `TestOnlyAnotherTransactionsInsertionChangesTheHolder`. That was judged by subject, without bringing the bug back.

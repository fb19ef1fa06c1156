# An erasure destroyed an ownerless row whose key was reused

- **Found by** the `tombstones` tester.
- **Symptom:** a card without an owner was backed up and deleted. A rider's card got its key, and that rider's erasure destroyed the first card's token.
- **Cause:** an owned row matches a backed-up one without an owner, and its tombstones were not read.
- **Fix:** such an erasure gets 55000 and takes `'current'` or `'both'`.
- **Test:** `TestReusedKeyOfAnOwnerlessRowIsAmbiguous`.
- **Cost:** while a backup may have rows without an owner, four more reads for each owned row of an erasure. `'both'` skips them.

## The new row leaves its owner

- **Found by** the `reruns` tester. The subject key was added after the backup, or up to ten minutes before it. The rider's card was deleted or reassigned, and the erasure did not ask.
- **Cause:** any record of a former owner suppressed the question, even one that followed the ownerless row's deletion.
- **Fix:** the record keeps the time of its first write, and earlier deletions count. Test: `TestReusedKeyOfAnOwnerlessRowStaysAmbiguousAfterItLeavesItsOwner`. Cost: one more read for each such record, and an erasure scans that key's tombstones again.

## Still open, as cases of F015

The erasure does not ask after a `TRUNCATE`, or while the table has a retained index. Nor does it if the transaction that wrote the record started before the one that deleted the ownerless row, since both times are starts. No fix of these was tried.

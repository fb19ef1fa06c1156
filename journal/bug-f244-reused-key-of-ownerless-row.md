# An erasure destroyed an ownerless row whose key was reused

- **Found by** the `tombstones` tester.
- **Symptom:** a card without an owner was backed up and deleted. A rider's card got its key, and that rider's erasure destroyed the first card's token.
- **Cause:** an owned row matches a backed-up one without an owner, and its tombstones were not read.
- **Fix:** such an erasure gets 55000 and takes `'current'` or `'both'`. It does not ask after a `TRUNCATE`, or if a late declaration has left a record of the key's earlier owner or a retained index.
- **Test:** `TestReusedKeyOfAnOwnerlessRowIsAmbiguous`.
- **Cost:** while a backup may have rows without an owner, four more reads for each owned row of an erasure. `'both'` skips them.

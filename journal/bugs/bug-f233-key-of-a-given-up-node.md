# F233: the key of a node that `recover` gave up was destroyed

- **Found by** the `keys` tester, in the fix of F102.
- **Symptom:** The node's disk had the only copy of acknowledged values. On its return it deleted them, and then told the operator to keep its files.
- **Cause:** After a recovery, the siblings' logs no longer cover what the node has, so their verification proves nothing.
- **Fix:** Before a node accepts the loss, it durably marks the keys of the given-up nodes, and never verifies those. The `absences` tester broke that with siblings
  on empty disks, which got the key only later. They now also mark any key that was in use before they knew it. The `holders` tester then replaced both siblings' disks,
  so the foreign holders store the mark too. [F302](bug-f302-recover-retains-live-keys.md) limits it to the disks that took no part.
- **Test:** `TestKeyIsKeptWhileItsDestructionIsUnsafeOrUseless` and `TestDiskThatReturnsAfterARecoveryKeepsItsKey`.
- **Cost:** Erasures wait until that node starts on an empty disk.
- **Follow-up:** The marked keys did not reach a holder that was wiped or moved: [F1760](bug-f1760-key-of-an-abandoned-disk-is-not-copied.md).

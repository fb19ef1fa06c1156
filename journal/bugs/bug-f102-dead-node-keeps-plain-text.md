# F102: a dead node kept erased values in plain text (open for one region)

- **Found by** the `known` tester.
- **Symptom:** Three purge deadlines after an erasure, the value was in `personal/` of a node that had been killed before it.
- **Cause:** No file was encrypted, so there was no key that the other nodes could destroy.
- **Fix:** Personal files are encrypted under a key that five other nodes store, and destroy. [key-custody.md](../key-custody.md) has the protocol.
- **Test:** `TestAbsentNodeLosesItsKeyAndReturnsWhileAnotherZoneIsDown`. `TestRandomFaultsCatchAnEarlyDestruction` and `TestLastCopyOfAValueOutlastsThePurgeDeadline` catch an early destruction.
- **Cost:** A node needs one holder to start. An isolated node stops serving stale reads after 150 s. A node that was away for 180 s copies its rows again.
  A small row with personal values takes 96 bytes in `personal/` instead of 56, and 3 µs in a checkpoint instead of 1.4 to 2. An upgrade converts about a million rows a second.
- **Open:** In a cluster of one region, two lost disks would take the third zone's key with them, so it is not encrypted. The expected failure `F102` in `knownissues` shows that.
  The key is also kept during a second fault.

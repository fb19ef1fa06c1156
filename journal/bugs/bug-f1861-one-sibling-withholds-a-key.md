# F1861: one sibling kept a repaired node out for a whole purge deadline

- **Status:** Fixed. No release had it.
- **Found by** the tester of the fix of [F1762](bug-f1762-restart-loop-keeps-its-key.md).
- **Symptom:** A node failed five starts, and one of its replicas restarted meanwhile. Its sixth process was not ready for 40 s, with a deadline of 40 s, and no key was destroyed.
- **Cause:** Each sibling counts the starts in memory. The restarted one renewed the lease, while the other refused to replicate with the node.
- **Fix:** A sibling gives in after 5 s unless the other one asks about the owner too. It keeps its count, so both withhold the key at a later start.
- **Cost:** Until a node in a restart loop purges, each of its starts can take 5 s longer.
- **Tests:** `TestOneSiblingAloneDoesNotKeepARepairedNodeOut`, `TestSiblingsWithUnequalCountsStillDestroyTheKey`.

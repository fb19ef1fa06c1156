# F1422: a restore omits the holder that a tentative erasure spares

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the later fixes to erasures.
- **Symptom:** All nodes are lost just after a deferred erasure with `'former'` has started, during a continuous backup. A restore that applies this tentative erasure also omits the values of the last holder.
- **Cause:** A regression from the fix of F1370, whose test accepts it. `decideUncommitted` stamps the entry with the next epoch and no position, so `appendPathRanges` widens its range to the whole key.
- **Fix:** The check and the tentative entry are stamped with the highest position of the current epoch, and take the insertion's position from the pending row, as the committed entry does.
- **Limit:** A tentative `'current'` has no end, so a restore that applies it also omits what was written under the key afterwards. The restore lists the erasure.
- **Tests:** `TestTentativeErasureSelectsAHolderThatOnlyChangesHave` now restores both holders of `'former'` and of `'current'`. The histories with changes check each answer as a tentative erasure.

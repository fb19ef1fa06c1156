# F1422: a restore omits the holder that a tentative erasure spares

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to erasures.
- **Symptom:** All nodes are lost just after a deferred erasure with `'former'` has started, during a continuous backup. A restore that applies this tentative erasure also omits the values of the last holder.
- **Cause:** A regression from the fix of F1370, whose test accepts it. `decideUncommitted` stamps the entry with the next epoch and no position, so `appendPathRanges` widens its range to the whole key.
- **Test:** None yet. The tester repeated it on real processes, and its control held.

# F301: `recover` exited 0 although a checkpoint needed purged personal sections

- **Found** by reading the fix of F143, and reproduced on real processes.
- **Symptom:** A node was down for over 2/5 of the purge deadline while personal values were written, and the other two zones then lost their disks. `recover` exited 0 and
  stated no loss of values, but statements timed out. Only a second run refused, or rebuilt the region.
- **Cause:** The plan compared a checkpoint only with the first batch of a log. Personal sections go earlier, and the node reports that only once the log has a leader.
- **Fix:** Each replica reports its last batch that has lost a section. The first run now states the loss and rebuilds, or refuses in a single region (F143).
  `FirstPersonalSequence` would not do: it also passes batches without a section, and `recover` would have refused a region that it can revive.
- **Tests:** `TestRecoverRebuildsANodeThatNeedsAPurgedSection`, `TestRecoverRefusesASingleRegionThatNeedsAPurgedSection` (removed), `TestRecoverReplaysPurgedBatchesThatHadNoPersonalSection`
  and `TestPlanFindsTheCheckpointsThatNeedAPurgedSection`.

**Removed tests.** `recover` now revives such a region. The nearest current test is `TestRecoverReplaysTheBatchesOfASingleRegionWithoutTheirPurgedSections`. That was judged by subject, without bringing the bug back.

# F303: `recover eu,us` refused although a mirror had the lost batches

- **Found by** the `runbooks` tester.
- **Symptom:** Both regions lost two zones, and eu-c had stopped before us-c. The repair of eu's log ended one entry early, and every run then reported a fork. `--accept-fork` split the cluster.
- **Cause:** A mirror sends only the batches that it knows to be committed. That on us-c had no leader, and so never learned this of its last entry.
- **Fix:** The command first accepts the loss for that mirror alone, and waits for its leader. The usual repair follows.
- **Tests:** `TestPlanTakesTheUncommittedBatchesOfADamagedMirror` and `TestRecoverTakesBackTheLastBatchOfALeaderlessMirror`.
  The second needs the kill to precede a commit notice, as it did in every run without the fix.

# F375: the regions diverge after `recover --accept-fork`

- **Found** by the `disasters` tester.
- **Symptom:** With two regions, eu returned a balance of us without an acknowledged transfer. With three, the region in the minority exited with `this region has diverged`, even if it had lost nothing.
  bd2cc5f returns the wrong balance too, but no node exits.
- **Cause:** Regions on the new branch lack the fragment of eu and abort the transaction, which the others have committed. The comparison of digests does not know about forks.
- **Open:** The command now states both effects before it takes `--accept-fork`.
- **Partial fix:** The leader of a forked mirror tells its region, with a divergence notice without homes, which earlier releases ignore. Those nodes then never stop for a majority (`TestOnlyARegionThatDiffersFromTheMajorityStops`).
  A comparison that ends before the mirror meets the fork still stops them.
- **Test:** the expected failure `acceptForkWhileOtherRegionsAreDown`.

**Outcome.** In the [new plan](../recovery-plan.md) no flag overrides a silent region, and the exemption in the comparison of digests is deleted. The test is `TestRecoverWaitsForASilentRegionDespiteAcceptFork`.

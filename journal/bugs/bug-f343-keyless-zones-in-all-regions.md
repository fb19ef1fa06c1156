# F343: `recover` refused if the last zone of every region had lost its key

- **Found** while reproducing F342.
- **Symptom:** The keys of eu-c and us-c were destroyed, and both regions lost zones a and b. The command resumed the logs, and then said that no node had a usable checkpoint.
- **Cause:** Each region needed the other as the source of its rebuild. The plan continued from a node's own rows without their values only if the log forked.
- **Fix:** It also does so if every other region's reports show that it cannot become a source. A value loss that the printed plan did not state stops the command.
- **Tests:** `TestRecoverContinuesFromKeylessZonesInAllRegions`, and those of `recovery/value_loss_test.go`. It was also tried with 600 rows and 60 erasures, and after the earlier command had resumed the logs.
- **Cost:** The command waits up to a minute for the nodes to catch up.
- **Past the retention:** The log of `world` had dropped batches that neither last zone had, and the first version of the fix reported success. The plan now states that gap and needs `--accept-fork`.
  The regions' own rows then work, but `world` never becomes current, and `/readyz` stays at 503. A read of it in the default mode returns the rows from before the gap.
  The command still exited 0. It now waits a minute for `/readyz` of those nodes, and then exits 1 with the reason (`TestCommandSucceedsOnlyOnceAllNodesAreReadyAndAgree`).
- **Open:** No disk has the dropped batches or a checkpoint after them, so no copy of the home has a source. Skipping them would apply later write sets to older rows. `recoverKeylessZonesPastRetention` is the expected failure.
- **Not examined:** Such a gap after the logs have already resumed or an interrupted command has accepted the value loss, and more than two regions.

**Outcome.** The [new plan](../recovery-plan.md) refuses such a gap before any log resumes, and names `domicile salvage`. No repair is possible, since no disk has the dropped batches or their result. The test is `TestRecoverRefusesKeylessZonesPastTheRetention`.
Its first version missed the gap once in that test, presumably because a lagging replica of `world` still continued the mirrors. Only the longest replica counts now (`TestShortReplicaOfALogClosesNoMirrorGap`).

The case that this file calls open was closed later, by the recovery plan. Commit `8465a3c8` removed its expected failure.

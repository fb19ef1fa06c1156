# F426: the last zone exited as diverged after `recover`

- **Found** by the simulation of the [recovery plan](../recovery-plan.md), in 3 of 150 seeds.
- **Symptom:** A node that had kept running exited with `this replica has diverged` just after the logs resumed.
- **Cause:** It still had the digests that its replicas had sent before they lost their disks, and those covered lost batches. Inputs from those nodes could likewise enter a transaction that ran after the recovery.
- **Fix:** The executors drop both before any log resumes.
- **Test:** The planted defect `KeepPeerState` in the disaster `LostPeers`. It omits both steps together, so no test separates the inputs from the digests.

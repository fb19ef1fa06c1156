# F403: a fence aborts a committed transfer after `recover` shortens a mirror (open)

- **Found by:** the `fences` tester.
- **Symptom:** With br and one replica of us's mirror of eu down, a transfer between eu and us committed, and us updated the credited row. Two zones of us lost their disks. `recover us` ran while eu's log nodes were down, and exited 0. eu returned intact, and the balances summed to 210 instead of 200. Without the update, the acknowledged transfer vanished. It does not happen if eu's log nodes start first.
- **Cause:** From reading the code: `membership/recovery_plan.go` treats a mirror's loss as harmless. This mirror alone had certified the lost batches, and reports its shorter seal to the fence of eu. `recovery_dependencies.go` assumes that no write set has read a transaction that a fence aborted.
- **Fix:** no fix was attempted.
- **Test:** `fenceTransferAfterMirrorRecovery` is the expected failure.

**Outcome.** The [new plan](../recovery-plan.md) refuses while the log is silent (`TestRecoverResumesNoMirrorOfASilentLog`). A resumed mirror reports to no fence until it has reached the end of its log, which the simulated disaster `LostCertificate` checks.

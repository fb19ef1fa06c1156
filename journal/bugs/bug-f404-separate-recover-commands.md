# F404: one `recover` for each region keeps half of a lost transfer (open)

- **Found by:** the `fences` tester.
- **Symptom:** eu's log and us's mirror of it lost a transfer, and us kept a later update of the credited row. `recover us` and then `recover eu` exited 0 and stated no fork. The balances summed to 210 instead of 200. In the same state, `recover eu,us` refuses correctly.
- **Cause:** `membership/recovery_dependencies.go` compares only the logs of the named regions and of `world`. It assumes that any other region has mirrored all that its write sets depend on, which is false once an earlier `recover` has resumed that mirror from a short copy.
- **Fix:** no fix was attempted.
- **Test:** `recoverRegionsInSeparateCommands` is the expected failure.

**Outcome.** The [new plan](../recovery-plan.md) refuses unless one command names every damaged region. The test is `TestRecoverRefusesToResumeOneOfTwoDamagedRegions`.

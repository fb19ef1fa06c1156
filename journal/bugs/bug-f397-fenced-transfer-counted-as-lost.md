# F397: a transfer that a fence aborted makes `recover` need `--accept-fork`

- **Found** by the `forks` tester. It is a regression of the fix of F374, and no release has it.
- **Symptom:** eu lost two zones, a fence aborted a transfer in flight, us updated that row, and then lost two zones too. `recover eu,us` refused, although no commit was lost.
- **Cause:** The comparison of the logs ignored fences, so the aborted record counted as a lost commit.
- **Fix:** Each executor reports its views, and the comparison skips the records that a closed fence aborts. An executor keeps a view for as long as a home's frontier stays in its eras.
  The message for a log that cannot be read now also names a difference of releases, for which a repeat never helped.
- **Test:** `TestRecoverIgnoresATransferThatAFenceAborted` and `TestDeleteFencedRecords` (removed).
- **Cost:** The field `views` in the report at `/recovery`. No stored format changes.

**Removed tests.** The [single plan](../recovery-plan.md) replaced that code. The nearest current test is `TestRecoverIgnoresATransferThatAFenceAborted`. That was judged by subject, without bringing the bug back.

# F374: `recover` of two regions keeps half of a lost transaction

- **Found** by the `disasters` tester. bd2cc5f has it too.
- **Symptom:** eu and us each lost two zones. The log of eu ended before a transfer to us, and that of us after a later update of the credited row. The command exited 0, and the balances added up to 250 instead of 200.
- **Cause:** The update's write set has the whole row. The replay aborts the transfer, and then installs that row. The plan compares a log with mirrors and executors, but not with what other logs have read.
- **Fix:** Once the mirrors have returned their batches, and before any padding, the command reads the footprints in the surviving logs, from 10 s before the earliest end.
  A cross-border record is lost if one of its logs ends below its position without it. Its writes count as changed, and so do those of each replayed record that touches a changed row.
  A write set to a changed row is stated as a fork, and needs `--accept-fork`. No consistent state has all surviving commits then.
  Monitoring has the HTTP token, so the nodes send keyed hashes instead of keys.
- **Limits:** Values are not compared, so a harmless write set to a changed row needs the flag too. F396 and F397 correct which records count.
- **Open:** A write set that only read a changed row is not detected, and the plan only warns. `recoverCommitThatReadLostTransfer` in `knownissues` shows it.
  No code was tried. The leader drops the read set when it resolves a record, so detection needs a new log format.
  Counting every later write set instead would demand the flag in lossless recoveries under load.
- **Test:** `TestRecoverNeedsAcceptForkToKeepHalfOfALostTransfer` (removed), its control `TestRecoverAbortsALostTransferWithoutLaterCommits`, and `TestFindDependentHomes` (removed).
- **Cost:** The HTTP path `/recovery/footprints`. Each plan that continues a log reads those suffixes, and the command holds their footprints in memory. No stored format changes.

**Outcome.** The [new plan](../recovery-plan.md) compares no keys. It lists the transfer, and needs `--accept-fork`, if any write set follows it in a damaged region. The test is `TestRecoverListsALostTransferThatACommitHasUsed`.

**Removed tests.** The [single plan](../recovery-plan.md) replaced that code. The nearest current tests are `TestRecoverListsALostTransferThatACommitHasUsed` and `TestPlanListsEachTransactionThatAWriteSetMayHaveUsed`. That was judged by subject, without bringing the bug back.

The case that this file calls open was closed later, by the recovery plan. Commit `8465a3c8` removed its expected failure.

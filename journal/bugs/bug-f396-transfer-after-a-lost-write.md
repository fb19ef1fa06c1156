# F396: `recover` keeps half of a transfer that follows a lost write

- **Found** by the `forks` tester, in the fix of F374. The code before that fix has it too.
- **Symptom:** The log of eu accepted a transfer of a whole balance to us, and then lost a local credit that preceded the transfer's position. us kept a later write set to the credited row. The command exited 0, and the balances added up to 350 instead of 300.
- **Cause:** A record counted as changed only if a log had lost its fragment. A log accepts a fragment ahead of its position, so it can keep the fragment and lose its inputs.
- **Fix:** A record that all compared logs hold also counts if a continued log of its homes ends below its position. The command then states a fork and needs `--accept-fork`, since no consistent state has all surviving commits.
- **Test:** `TestFindDependentHomes` (removed), case "fragment above the end".
- **Cost:** The command cannot tell whether the lost batches held such a write, so it needs the flag even if they were empty.

**Removed tests.** The [single plan](../recovery-plan.md) replaced that code. The nearest current test is `TestPlanListsEachTransactionThatAWriteSetMayHaveUsed`. That was judged by subject, without bringing the bug back.

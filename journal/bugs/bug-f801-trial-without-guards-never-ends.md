# F801: after a conflict, a loop that ends on a guard runs until 53200 or 57014

- **Status:** Fixed.
- **Found by** the tester of the write and read paths.
- **Symptom:** A routine repeated a guarded `UPDATE` of one row until it found none. With concurrent calls, most took 5 to 10 s and failed, as did later calls for other rows. `74db538` is not affected.
- **Cause:** `coverBranches` runs the transaction with every guard true, so the loop has no end. That trial has no step limit, and its memory is charged to the call. The hint that starts it lasts for 512 attempts.
- **Fix:** Each run of a trial ends after about 16 times the steps of the dry run, and at least 4,096. The run without guards releases its memory.
- **Cost:** A skipped branch that needs more steps than that is covered only in part, so its call may be retried once more.
- **Test:** `TestTrialEndsALoopThatOnlyItsGuardEnds`.

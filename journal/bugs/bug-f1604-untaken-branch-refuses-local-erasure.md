# F1604: an erasure that stays in its home gets 0A000 for an untaken branch

- **Status:** Fixed.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** A routine that either erases or credits another home always failed at a foreign gateway. Under contention, 70 of 150 deferred calls failed.
- **Cause:** The homes were counted in the declared footprint, which includes untaken branches and earlier guesses.
- **Fix:** If the dry run has erased, the record declares only the homes that it has used. A replay that takes the other branch is retried.
- **Cost:** None.
- **Test:** `TestUntakenBranchDoesNotDecideTheScopeOfAnErasure`.

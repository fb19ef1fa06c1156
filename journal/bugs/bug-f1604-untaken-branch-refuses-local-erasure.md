# F1604: an erasure that stays in its home gets 0A000 for an untaken branch

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** A routine that either erases or credits another home always failed at a foreign gateway. Under contention, 70 of 150 deferred calls failed.
- **Cause:** The homes are counted in the declared footprint, which includes untaken branches and earlier guesses.
- **Possible fix:** If the dry run has erased, declare only the homes that it has used.
- **Test:** The expected failure `F1604`.

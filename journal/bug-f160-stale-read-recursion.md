# F160: a stale read recursed without bound

- **Found by:** the `histories` tester.
- **Symptom:** In a cut, a call of a function that had just become read-only spun until its timeout.
- **Cause:** The call was a read in the current era and a write in the cut-off home's era, and each classification called the other.
- **Fix:** If the lowered snapshot has a plan that writes, the read waits on a current snapshot, and so gets 55R01 in a cut.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`.
- **Cost:** Such a read waits although its mode is `stale`.

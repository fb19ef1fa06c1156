# F160: a stale read recursed without bound

- **Found by:** the `histories` tester.
- **Symptom:** In a cut, a call of a function that had just become read-only spun until its timeout.
- **Cause:** The call was a read in the current era and a write in the cut-off home's era, and each classification called the other.
- **Fix:** The read runs the old definition with writes refused. Only if it reaches one does it wait on a current snapshot, and so get 55R01 in a cut.
- **Regression:** The `pipelines` tester found that an `EXCEPTION` handler caught the refusal, a 25006, and returned a wrong value. It is now `eval.ErrWriteReached`, which is no SQL error.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses` and `TestStaleReadOfACutOffHomeAfterDDL`.
- **Remains:** That 55R01. The new definition on the old rows would be a wrong answer, since it may rely on a write that preceded it.
- **Analysis, without code:** Allowing it only for reads of the cut-off home alone is not serializable either. A write there that calls the old definition precedes the DDL. The read would follow the DDL and precede that write, which it misses. The gateway cannot rule out such a write during the cut.

# F107: a routine got 55R01 for a branch that it did not take

- **Found by:** the `histories` tester.
- **Symptom:** With br cut off, a call that wrote only eu and us always failed.
- **Cause:** Cross-border attempts and retries declare all branches, and every declared home had to be reachable.
- **Fix:** `buildFootprint` drops unavailable homes that the latest guess has not taken. After 55P03 from the quarantine, one more attempt declares only the taken branches. A deferred call waits only for taken homes.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`. It covers the cut-off home only.
- **Cost:** In a cut, a branch that becomes taken costs a retry.

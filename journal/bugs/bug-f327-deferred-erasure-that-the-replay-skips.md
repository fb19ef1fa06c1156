# A restore applied an erasure that a successful deferred call had skipped

- **Found by** the `runbooks` tester, without any fault.
- **Symptom:** 20 deferred calls erased under a condition, which held for 5. A restore 5 s later returned NULL for all 20.
- **Cause:** the dry run took the erasing branch and wrote a tentative ledger entry. The replay took the other one, within its footprint, and committed. Only a failure canceled the entry, and the settlement takes over 20 s.
- **Fix:** a commit cancels the tentative entries too, once every backup has the committed ones. Nothing is compared, so this covers another branch, a caught exception, a shorter loop, and a row whose reach differs. If the committed entries cannot be stored, the tentative ones stay.
- **Test:** `TestRestoreAppliesOnlyTheErasuresThatADeferredCallCommitted`.
- **Cost:** one more read index and ledger sync for each deferred call that prepared an erasure, after its commit.
- **What remains** is [F010](bug-f010-failed-deferred-erasure.md): a node that stops between the commit and the cancellation leaves the entry.
- **Considered, not built:** a digest of the erasures in the key of the final check would make a differing replay a stale guess. It changes the replay, retries under contention, and still leaves the entry of a node that stops before the retry.

# F1344: comparisons with one large jsonb value block a replay

- **Status:** Fixed. The steps count from cluster version 5.
- **Found by** the tester of the fixes to limits.
- **Symptom:** A sort with one large key, and `greatest` of a large document and 2,000 constants, ignored the timeout and blocked a replay.
- **Cause:** Each comparison parses both documents, and these neither charged nor polled.
- **Fix:** The fix of F966 had meanwhile covered the sorts. `greatest` and `least` charge each comparison too.
- **Cost:** More steps for such calls.
- **Test:** `TestSortChargesForOneLargeKeyFromVersion5`, `TestWorkWithinACallIsChargedFromVersion5`.
